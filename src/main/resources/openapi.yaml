openapi: 3.1.0
info:
  title: seqshard
  version: "1"
  description: >
    SQL over motifs and regions in genomes. Any node takes any call. To load a batch, upload each
    file to any node, then name the uploads in one change.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers: [{ url: / }]
security: [{ token: [] }]

paths:
  /v1/query:
    post:
      summary: Run SQL against one version
      parameters:
        - { name: format, in: query, schema: { enum: [tsv, csv, json, bed, arrow, table], default: tsv } }
        - { name: version, in: query, schema: { type: string }, description: A retained version's number or pin }
        - { name: timeout, in: query, schema: { type: integer, minimum: 1, maximum: 86400, default: 600 }, description: Seconds }
        - { name: search, in: query, schema: { enum: [auto, seek, local, scan], default: auto } }
        - { name: label, in: query, schema: { type: string }, description: Lets /v1/query/failure give the cause of a broken transfer }
        - name: preview
          in: query
          schema: { type: integer, minimum: 1, maximum: 2147483647 }
          description: >
            Sends so many of the first rows also in the format json, mixed with the answer. Each piece
            follows its length, a big-endian 32-bit integer that is negative for a piece of the preview.
      requestBody:
        required: true
        content:
          text/plain: { schema: { type: string } }
          application/json:
            schema:
              type: object
              required: [sql]
              properties:
                sql: { type: string }
                motifs:
                  description: The rows of the table motifs
                  type: array
                  maxItems: 100000
                  items:
                    type: object
                    required: [motif]
                    properties: { name: { type: string }, motif: { type: string } }
      responses:
        "200":
          description: The answer. A failure after rows were sent breaks the transfer.
          headers:
            Seqshard-Version: { schema: { type: integer }, description: The version that was read }
          content:
            text/tab-separated-values: {}
            text/csv: {}
            text/plain: {}
            application/vnd.apache.arrow.stream: {}
            application/octet-stream: {}
            application/json:
              schema:
                type: object
                properties:
                  columns:
                    type: array
                    items:
                      type: object
                      properties:
                        name: { type: string }
                        type: { enum: [integer, real, boolean, text, locus, list, map] }
                  rows: { type: array, items: { type: array } }
                  row_count: { type: integer }
        default: { $ref: "#/components/responses/Failure" }

  /v1/convert:
    post:
      summary: Write the rows of an answer in another format, without running its query again
      parameters:
        - { name: format, in: query, schema: { enum: [tsv, csv, json, bed, arrow, table], default: tsv } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: The columns and rows of an answer in the format json. Numbers may be in quotes.
              required: [columns, rows]
              properties:
                columns: { type: array, items: { type: object } }
                rows: { type: array, items: { type: array } }
      responses:
        "200": { description: "What /v1/query gives for these rows" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/calls:
    get:
      summary: Whether any node is at work on the call that had this id in its header Seqshard-Call
      parameters: [{ name: id, in: query, required: true, schema: { type: string } }]
      responses:
        "200":
          description: Its state
          content:
            application/json:
              schema: { type: object, properties: { open: { type: boolean } } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/queries:
    get:
      summary: List the running queries; a reader sees only the reader's own
      responses:
        "200":
          description: The oldest first
          headers:
            Seqshard-Unheard-Nodes: { schema: { type: string }, description: "The nodes that did not answer, if any. Their queries are not listed." }
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    id: { type: string }
                    user: { type: string }
                    state: { enum: [waiting, light, costly, heavy] }
                    millis: { type: integer }
                    sql: { type: string }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      summary: Cancel a query
      parameters: [{ name: id, in: query, required: true, schema: { type: string } }]
      responses:
        "200": { description: Cancelled }
        default: { $ref: "#/components/responses/Failure" }

  /v1/names:
    get:
      summary: List the tags, tracks and samples of the newest version
      responses:
        "200":
          description: The names
          content:
            application/json:
              schema:
                type: object
                properties:
                  version: { type: integer }
                  tags: { $ref: "#/components/schemas/Texts" }
                  tracks: { $ref: "#/components/schemas/Texts" }
                  samples: { $ref: "#/components/schemas/Texts" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/fasta:
    get:
      summary: Export a sample's FASTA
      parameters:
        - { name: sample, in: query, required: true, schema: { type: string } }
        - { name: region, in: query, schema: { type: string }, description: "Only chrom, or chrom:start-end counted from 1" }
      responses:
        "200": { description: Every header and letter as loaded, content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/uploads/genome:
    post:
      summary: Upload a FASTA file (admin)
      parameters: [{ $ref: "#/components/parameters/File" }]
      requestBody: { $ref: "#/components/requestBodies/Upload" }
      responses:
        "200":
          description: The node has read the file, and keeps it for a change to name
          content:
            application/json:
              schema:
                type: object
                properties: { upload: { type: string }, contigs: { type: integer }, bases: { type: integer } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/uploads/packed-genome:
    post:
      summary: Upload a genome as the command line does, in the pieces of packed.proto (admin)
      parameters:
        - { $ref: "#/components/parameters/File" }
        - { name: template, in: query, schema: { type: string }, description: The template that the pieces' delta copies from }
        - { name: second, in: query, schema: { type: string }, description: The URL of a node that should hold the second copy }
      requestBody: { $ref: "#/components/requestBodies/Upload" }
      responses:
        "200": { description: As for /v1/uploads/genome }
        default: { $ref: "#/components/responses/Failure" }

  /v1/uploads/template:
    post:
      summary: Give this node the packed words from which later genomes copy, as the command line does (admin)
      parameters:
        - { name: purged, in: query, schema: { type: integer }, description: From the template's first receipt; after a newer purge it is refused }
      requestBody: { $ref: "#/components/requestBodies/Upload" }
      responses:
        "200":
          description: The node keeps it until no upload has needed it for ten minutes, or longer if a commit has used it
          content:
            application/json:
              schema:
                type: object
                properties: { template: { type: string }, purged: { type: integer } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/uploads/template-copy:
    post:
      summary: Have this node fetch a template from another, as the command line does (admin)
      parameters:
        - { name: template, in: query, required: true, schema: { type: string }, description: From the template's receipt }
        - { name: purged, in: query, schema: { type: integer }, description: From the template's receipt }
        - { name: from, in: query, required: true, schema: { type: string }, description: The URL of a node that has it }
        - { name: beside, in: query, schema: { type: integer }, description: "With more other templates in use than this, the node answers 429" }
      responses:
        "200": { description: As for /v1/uploads/template }
        default: { $ref: "#/components/responses/Failure" }

  /v1/uploads/templates:
    get:
      summary: List the templates that this node has kept from earlier loads (admin)
      responses:
        "200":
          description: Each as in its receipt, with the size of its file
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties: { template: { type: string }, purged: { type: integer }, bytes: { type: integer } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/uploads/template-piece:
    get:
      summary: Read a piece of a template on this node (admin)
      parameters:
        - { name: template, in: query, required: true, schema: { type: string } }
        - { name: from, in: query, schema: { type: integer, default: 0 }, description: The first byte }
        - { name: bytes, in: query, schema: { type: integer, default: 4194304, maximum: 4194304 } }
      responses:
        "200": { description: "The bytes, or fewer at the template's end" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/uploads/track:
    post:
      summary: Upload a region file for an uploaded genome or a stored sample (admin)
      parameters:
        - { $ref: "#/components/parameters/File" }
        - { name: genome, in: query, schema: { type: string }, description: The genome's upload }
        - { name: sample, in: query, schema: { type: string }, description: "A stored sample instead; beside genome, the new sample's name, for errors and VCF columns" }
        - name: options
          in: query
          schema: { type: string }
          description: Track options joined by &, such as type=gene&absent=skip
        - name: options_bytes
          in: query
          schema: { type: integer, maximum: 16777216 }
          description: The body starts with so many bytes of options, for more aliases than a URL holds
      requestBody: { $ref: "#/components/requestBodies/Upload" }
      responses:
        "200":
          description: The node has read the file, and keeps it for a change to name
          content:
            application/json:
              schema:
                type: object
                properties: { upload: { type: string }, regions: { type: integer }, skipped: { type: integer } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/uploads/discard:
    post:
      summary: Delete uploads that no change will name (admin)
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Texts" } } }
      responses:
        "200": { description: Deleted }
        default: { $ref: "#/components/responses/Failure" }

  /v1/changes:
    post:
      summary: Make one new version (admin)
      description: >
        Repeat it with the same change_id on any node to settle OUTCOME_UNKNOWN or a lost connection.
        After UPLOAD_LOST, upload the files in error.uploads again.
      parameters:
        - { name: since, in: query, schema: { type: integer }, description: "The newest version just before this request. The change is refused with UNAVAILABLE if its samples have changed since. Without it or since_index, a change to a sample that exists or has existed is refused with CONFLICT." }
        - { $ref: "#/components/parameters/SinceIndex" }
        - { $ref: "#/components/parameters/ChangeId" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                samples:
                  type: array
                  items:
                    description: Without a genome, an edit of a stored sample that keeps what it leaves out
                    type: object
                    required: [name]
                    properties:
                      name: { type: string }
                      genome: { type: string, description: An upload }
                      tags: { $ref: "#/components/schemas/Texts" }
                      attributes: { type: object, additionalProperties: { type: string } }
                      tracks: { type: object, additionalProperties: { type: string }, description: An upload for each track's name }
                replace: { type: boolean, description: Whether stored content of the same name gives way }
                remove: { $ref: "#/components/schemas/Texts" }
      responses:
        "200":
          description: Acknowledged, so synced on two nodes and in every later query
          content:
            application/json:
              schema:
                type: object
                properties:
                  version: { type: integer }
                  changed: { type: boolean, description: False if the change found nothing to do }
        default: { $ref: "#/components/responses/Failure" }

  /v1/build:
    get:
      summary: Tell how far the cluster's running build has come
      responses:
        "200":
          description: An empty object if there is none
          content:
            application/json:
              schema:
                type: object
                properties:
                  node: { type: string, description: The one that directs it }
                  samples: { type: integer, description: 0 in a purge or a migration }
                  step: { enum: [start, bins, sections, suffixes, copies] }
                  done: { type: integer, description: Of this step's ranges }
                  total: { type: integer }
                  seconds: { type: integer, description: Since the build began }
                  seconds_left: { type: [integer, "null"], description: In this step }
        default: { $ref: "#/components/responses/Failure" }

  /v1/versions:
    get:
      summary: List the retained versions
      responses:
        "200": { $ref: "#/components/responses/Versions" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/query/failure:
    get:
      summary: The error of your last query with this label on this node, for ten minutes
      parameters: [{ name: label, in: query, required: true, schema: { type: string } }]
      responses:
        "200":
          description: The error that ended the query
          content: { application/json: { schema: { type: object, properties: { code: { type: string }, message: { type: string } } } } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/versions/keep:
    post:
      summary: Set which versions are retained (admin)
      parameters:
        - { $ref: "#/components/parameters/Count" }
        - { $ref: "#/components/parameters/Days" }
        - { $ref: "#/components/parameters/SinceIndex" }
        - { $ref: "#/components/parameters/ChangeId" }
      responses:
        "200": { $ref: "#/components/responses/Versions" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/pins:
    parameters:
      - { $ref: "#/components/parameters/Name" }
      - { $ref: "#/components/parameters/Count" }
      - { $ref: "#/components/parameters/Days" }
      - { $ref: "#/components/parameters/SinceIndex" }
      - { $ref: "#/components/parameters/ChangeId" }
    post:
      summary: Retain a version under a name (admin)
      description: With count or days, it also sets which versions are retained, in the same step
      parameters:
        - { name: version, in: query, schema: { type: integer }, description: The newest if absent }
        - { name: unpin, in: query, schema: { type: string }, description: A pin to remove in the same step }
      responses:
        "200": { $ref: "#/components/responses/Versions" }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      summary: Remove a pin (admin)
      description: With count or days, it also sets which versions are retained, in the same step
      responses:
        "200": { $ref: "#/components/responses/Versions" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/users:
    get:
      summary: List the users (admin)
      responses:
        "200":
          description: By name
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties: { name: { type: string }, role: { enum: [reader, admin] }, created: { type: string } }
        default: { $ref: "#/components/responses/Failure" }
    post:
      summary: Make a user's token (admin)
      parameters:
        - { $ref: "#/components/parameters/Name" }
        - { $ref: "#/components/parameters/SinceIndex" }
        - { $ref: "#/components/parameters/ChangeId" }
        - { name: role, in: query, schema: { enum: [reader, admin], default: reader } }
        - { name: replace, in: query, schema: { type: boolean, default: false } }
      requestBody:
        description: With change_id, and only then
        content:
          application/json: { schema: { type: object, properties: { token_sha256: { type: string, description: "Of a token of 256 random bits that you have drawn, in hexadecimal" } } } }
      responses:
        "200":
          description: Without change_id, the token, which cannot be shown again
          content:
            application/json: { schema: { type: object, properties: { token: { type: string } } } }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      summary: Revoke a user's token (admin)
      parameters: [{ $ref: "#/components/parameters/Name" }, { $ref: "#/components/parameters/SinceIndex" }, { $ref: "#/components/parameters/ChangeId" }]
      responses:
        "200": { description: No node that is in touch with the voters takes it any more }
        default: { $ref: "#/components/responses/Failure" }

  /v1/status:
    get:
      summary: Describe the cluster
      responses:
        "200":
          description: As the node that was asked sees it
          content:
            application/json: { schema: { $ref: "#/components/schemas/Status" } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/nodes:
    get:
      summary: List the URLs of the nodes that are up and not draining
      responses:
        "200":
          description: The URLs
          content: { application/json: { schema: { $ref: "#/components/schemas/Texts" } } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/drain:
    parameters: [{ name: node, in: query, required: true, schema: { type: string }, description: Its name or URL }, { $ref: "#/components/parameters/SinceIndex" }, { $ref: "#/components/parameters/ChangeId" }]
    get:
      summary: Tell how far a node's drain has come (admin)
      parameters: [{ name: index, in: query, schema: { type: integer }, description: "The `index` in the reply that started it" }]
      responses:
        "200": { description: "`node`, `empty`, `index` and `oldest_index_in_use`. It can be stopped once the last has reached an `index` at which it was empty.", content: { application/json: {} } }
        default: { $ref: "#/components/responses/Failure" }
    post:
      summary: Start moving a node's ranges and vote to others (admin)
      responses:
        "200": { description: Started; the reply is that of GET }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      summary: Let a node hold ranges again (admin)
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Failure" }

  /v1/purge:
    parameters: [{ name: wait, in: query, schema: { type: integer, maximum: 3600, default: 120 }, description: Seconds to wait for the files to go }]
    post:
      summary: Take removed and replaced samples off every disk (admin)
      parameters:
        - { name: end_pins, in: query, schema: { type: boolean, default: false } }
        - { name: spare_after, in: query, schema: { type: integer }, description: "The newest version before the first try. Go on if samples or tracks are removed after it, and leave those and their versions to the next purge" }
        - { $ref: "#/components/parameters/SinceIndex" }
        - { $ref: "#/components/parameters/ChangeId" }
      responses:
        "200": { description: "`version`, `ended_versions`, and `problems`: empty once all is gone", content: { application/json: {} } }
        default: { $ref: "#/components/responses/Failure" }
    get:
      summary: Verify that nothing of them is left (admin)
      responses:
        "200": { description: "The same report", content: { application/json: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/check:
    post:
      summary: Have every node read all its files again (admin)
      responses:
        "200": { description: "Counts of what was read, and `problems`: empty if all is well", content: { application/json: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/backup:
    post:
      summary: Stream one version with its files (admin)
      parameters: [{ name: version, in: query, schema: { type: string }, description: A retained version's number or pin; by default the newest }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                have: { type: array, items: { type: string }, description: The names of files to leave out }
      responses:
        "200": { description: "A length-delimited BackupManifest, then each of its files once", content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /v1/restore:
    post:
      summary: Fill a cluster that is at version 0 from a backup (admin)
      parameters: [{ $ref: "#/components/parameters/SinceIndex" }, { $ref: "#/components/parameters/ChangeId" }]
      requestBody: { required: true, description: "A length-delimited BackupManifest, then the files of each range in turn", content: { application/octet-stream: {} } }
      responses:
        "200": { description: "The restored `version`", content: { application/json: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /metrics:
    get:
      summary: Give this node's metrics to Prometheus
      responses:
        "200": { description: The metrics, content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /hello:
    get:
      summary: Have this node prove that it knows a token's hash, as the command line does without TLS
      security: []
      parameters:
        - { name: user, in: query, required: true, schema: { type: string }, description: An id derived from the token's hash }
        - { name: nonce, in: query, required: true, schema: { type: string } }
        - { name: url, in: query, required: true, schema: { type: string }, description: The URL that was called }
      responses:
        "200": { description: "The node's `run`, whether the call was `direct`, and the `proof`", content: { application/json: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /health:
    get:
      summary: Tell that the process is alive
      security: []
      responses:
        "200": { description: "Alive. With the header Seqshard-Disk: stalled, uploads and changes should go to another node." }

  /ready:
    get:
      summary: Tell whether this node can answer queries
      security: []
      responses:
        "200": { description: Ready }
        default: { $ref: "#/components/responses/Failure" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    File: { name: file, in: query, schema: { type: string }, description: The file's name for errors and for telling its format }
    SinceIndex: { name: since_index, in: query, schema: { type: integer }, description: "The index in GET /v1/versions just before the first try. The change is refused with UNAVAILABLE if what it would alter has changed since, so a request that a paused node reads late undoes nothing. Without it, the call is dropped if its client has hung up, and adding a revoked user again is refused with CONFLICT." }
    ChangeId: { name: change_id, in: query, schema: { type: string }, description: "A random text, new for each change, which needs since_index. However often the same request is sent, the change is made once and each try gets its outcome." }
    Count: { name: count, in: query, schema: { type: integer, minimum: 1, maximum: 10000 }, description: The newest this many. Unchanged if only days is given. }
    Days: { name: days, in: query, schema: { type: integer, minimum: 0, maximum: 36500, default: 0 }, description: Also each that was the newest within this many days }
    Name: { name: name, in: query, required: true, schema: { type: string } }

  requestBodies:
    Upload:
      required: true
      description: The file as it is, plain or gzipped, up to 256 GiB
      content: { application/octet-stream: {} }

  responses:
    Versions:
      description: The retained versions, the oldest first
      content:
        application/json:
          schema:
            type: object
            properties:
              keep: { type: integer }
              days: { type: integer }
              index: { type: integer, description: For since_index }
              newest_index: { type: integer, description: "For since_index, if the change does not depend on what you have read. It also covers changes that queries do not show yet" }
              versions:
                type: array
                items:
                  type: object
                  properties:
                    version: { type: integer }
                    committed: { type: string }
                    pins: { $ref: "#/components/schemas/Texts" }
    Failure:
      description: 400, 401, 403, 404, 409, 413, 429 (with Retry-After), 500 or 503
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code:
                    enum: [BAD_QUERY, BAD_INPUT, UNKNOWN_NAME, UNAUTHENTICATED, FORBIDDEN, NOT_FOUND,
                      CONFLICT, UPLOAD_LOST, TOO_LARGE, OVERLOADED, INTERNAL, RANGES_UNAVAILABLE,
                      NO_QUORUM, UNAVAILABLE, OUTCOME_UNKNOWN, DEADLINE_EXCEEDED, CANCELLED]
                  message: { type: string }
                  line: { type: integer, description: Of a mistake in the SQL }
                  column: { type: integer }
                  void: { type: boolean, description: "No try with this change_id has made the change, and none will" }
                  missing_ranges: { type: array, description: With RANGES_UNAVAILABLE }
                  uploads: { $ref: "#/components/schemas/Texts" }

  schemas:
    Texts: { type: array, items: { type: string } }
    Status:
      type: object
      properties:
        version: { type: integer }
        samples: { type: integer }
        bases: { type: integer }
        copies: { type: integer, description: The synced copies that a commit needs }
        problems: { $ref: "#/components/schemas/Texts" }
        nodes:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              url: { type: string }
              zone: { type: string }
              up: { type: boolean }
              voter: { type: boolean }
              draining: { type: boolean }
              ranges: { type: integer }
              bytes: { type: integer }
              queries: { type: integer }
        ranges:
          type: array
          items:
            type: object
            properties:
              id: { type: integer }
              kind: { enum: [bin, suffix] }
              section: { type: string, description: Of a suffix range; empty for a bin range }
              low: { type: string, description: A key in hexadecimal }
              high: { type: string }
              files: { type: integer }
              bytes: { type: integer }
              replicas: { $ref: "#/components/schemas/Texts" }
              available: { type: integer, description: How many replicas answer }
        tasks:
          type: array
          items:
            type: object
            properties: { node: { type: string }, task: { type: string } }
