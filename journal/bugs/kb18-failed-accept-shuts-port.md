# One failed `accept` shuts the clients' port for good

**State:** fixed
**Test:** `HttpServiceTest.portThatHasShutIsOpenedAgain`

## Who found it

The developers suspected it, and an independent model-run tester of faults showed it.

## How it showed

For four seconds a node had no free descriptors. Its HTTP port then refused every connection, while the process lived and `status` was clean.

## Cause

Helidon's listener stops when `accept` throws, and its server goes on saying that it runs.

## Fix

Every 2 s the node tries to bind its own port. That works only if the port is shut, and it then starts a new server there. A lasting failure to do so shows in `status`.

## Tries and wrong guesses

Connecting to the port would tell too, but leaves a failed TLS handshake every time. Ending the node would need someone to start it again. The test stops the listener as Helidon does; only the find's script runs out of descriptors.
