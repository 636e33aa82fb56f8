# A port that was taken for a moment ends the node later

**State:** fixed

**Test:** `HttpServiceTest.portThatWasTakenIsOpenedOnceItIsFree`

A suspicion from the code, then shown on a real node. It waited for its cluster, and tried after 20 s to open its clients' port, which another program held. The port came free and stayed shut. Once the node had joined, it ended with "Server cannot be stopped and restarted".

**Cause.** Helidon starts a server only once, even if that start fails.

**Fix.** A failed start leaves a fresh server, and the check that reopens a shut port opens it once it is free. If it is still taken when the node has joined, the node ends and says so. The test failed before.
