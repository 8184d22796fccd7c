# An NTP server was identified by its list entry instead of its address

An independent tester (a model) found three symptoms. A name with a dead and a live address left a node unready for all of 70 s. After a `DENY`
the node never polled again, and `status` pointed to `doctor`, which found nothing once access was restored. One server that was listed three
times had three votes.

**Fix.** `NtpAddresses` holds the addresses of all entries. A poll tries an entry's addresses in turn, beginning with the last that answered.
A denial applies to one address, and `status` and `doctor` name the server and the restart unless another of its addresses answers. An address belongs to the
first entry that resolves to it, and an entry with none of its own is excluded from both the votes and the server count. `doctor` waits
for the first polls, up to 10 s, since its fixed 2 s would end before the third address.

**Rejected.** Polling a denying address again after a delay would need no restart, but RFC 5905 forbids it. Refusing repeated entries would stop
a working node at its upgrade, and would miss aliases. Counting an alias as a silent server would leave three names of one server without a majority.
Giving each entry the first free address would count two aliases of a dual-stack server twice.

**Limit.** Entries that name different addresses of one machine still count separately: SNTP does not identify a server.

**Tests.** `NtpPollerTest`, `NtpAddressesTest`, `ClusterConfigurationTest.readsARepeatedNtpServerOnce`.
