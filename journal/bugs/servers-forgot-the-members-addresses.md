# Without the name server, the death of one member stopped training

**Who found it.** An independent test with a real name server, on release 0.3.0.

**What happened.** The name server had been away for 70 s when the member that the server used died. No step was saved until the names
returned.

**The cause.** The servers' client of the ledger used aiohttp's resolver, which forgets an address after 10 s.

**The fix.** That client looks every member up as it starts, and keeps an answer until there is a newer one, as connections to servers
already did. Members still look each other up afresh, so they need the name server to form a new cluster.

**The test.** `tests/ledger/test_members_names.py`.
