# What a node assumes of listeners and clocks

All of these were found by reading, and by a node set two days ahead.

## A listener on a stopped node's port

On loopback there was no TLS. Whoever bound a stopped node's ports was sent the admin's token by the command line, and by every other node the header that admits calls.

Between nodes the mend is to have TLS always, which also removed the header. For clients, `http://127.0.0.1` had to keep working. These were weighed on paper:

| option | judged |
| --- | --- |
| call only nodes whose process is alive | A starting node's port is shut, and a node can die between the look and the call. |
| a second port with TLS for the command line | Every local load and benchmark would pay for TLS, and a URL given with `--token` has no `ca.pem`. |
| a challenge, and then the token | The JDK's client does not say which connection a request takes, so the port can change hands in between. `bench` owns its connections, and does this. |
| sign requests with the token's hash | The catalog's hashes would become as good as tokens. |
| **a challenge, and then the token masked for that run of that node** | A later listener gets something that no node accepts. It costs one more request for each node and command. |

A listener could pass the challenge on to a live node. So the proof covers the URL that was called, and a node declines for another node's URL. A tunnel looks just like that attack, and is accepted only when the user names both URL and token. `StoppedPortTest` plays both parts.

Browsers and `curl` cannot do this, and still send their token to whatever listens.

## Slewed clocks

Leases allow the clocks' rates to differ by 1%. chrony slews the monotonic clock by up to 8.3%, so two nodes can differ by 18%.

Allowing 20% is a one-line change, and was not made. A node must treat the start of a version as uncertain by twice the allowance times the age of its forecast, and queries wait out that gap. In a large cluster a forecast is 1 to 2 s old, so every gateway would stall 400 to 800 ms at each commit, where it is now 20 to 40. Asking again just before the change would narrow it, at three times the relays' traffic. The raw monotonic clock is not slewed, and one call to `clock_gettime` reads it. No test slews a clock; one checks that leases read no other.

## Certificates

Dates on the certificates between nodes guarded nothing: the key ends with the process, and the secret can certify another. They now hold from 1970 to 2120. Apple's systems refuse a server's certificate of over 825 days, so the one for HTTPS holds 400 days each way and is renewed hourly.

## The Raft log's folder

Ratis syncs a segment but not its name. It does call the state machine's `flush` before it counts an entry as written, so the folder is synced there. A segment could still be made, filled and closed between two flushes, unless each entry has its own; the catalog's rate is low enough for that.
