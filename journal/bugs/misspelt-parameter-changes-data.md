# A call ignores a parameter that it does not have, and does something else for good

**State:** fixed

**Test:** `CallersTest.misspeltParameterIsRefused`

An independent model-run tester of the clients wrote the command line's options as parameters. `POST /v1/purge?verify=true` purged, `/v1/pins?at=1` pinned the newest version, and `keep?day=90` ended versions.

**Cause.** [An earlier fix](small-http-and-formats.md) gave the check to the one route where the mistake had been seen.

**Fix.** The dispatcher checks every call that needs a token against `openapi.yaml`, so there is no second list to forget. Every parameter that 0.2.0 described is still there. A flag must be `true` or `false`: `replace=True`, as Python writes it, used to mean false.

**Cost.** A node reads the description once.

**The first fix looked only at the URL.** An independent model-run tester of the fixes sent the same parameters with `curl -d`, and they were ignored again. A change that takes no body now refuses one with `=` or `:` in it; `{}`, which many clients add, still passes. A parameter with two values is refused too.
