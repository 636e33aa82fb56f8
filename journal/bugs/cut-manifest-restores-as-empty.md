# A backup that is cut after its settings restores as an empty cluster

**State:** fixed

**Test:** `BackupStreamTest`

An independent model-run tester of the manifest's new parser found it, and the build before did the same. A body of `POST /v1/restore` that ended after 21 of the manifest's 1,506 bytes got a 200, and made a version without samples.

**Cause.** Protobuf's `parseDelimitedFrom` takes an end of the stream between two fields for the end of the message, whatever length was announced. With no range read, no file was missed either.

**Fix.** The bytes read are compared with that length. The test cuts a manifest at every byte, and failed before.
