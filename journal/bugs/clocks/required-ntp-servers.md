# Clocks within 300 ms stopped a site that had no NTP servers

An independent tester (a model) showed that sites at (+290, -290, -290) ms stop the first site.

**Cause.** The probes equal those of (+580, 0, 0), which must stop it. No rule among three clocks can tell the two apart.

**Fix.** `init` refuses a new cluster of several sites without `ntp_servers`, unless all nodes are on one host. An existing cluster is
recognized by its authority's certificate, because a new cluster's file may already be in the output directory. It keeps the fault until its
operator adds servers.

**Tests.** `NtpRequirementTest`. `ClockMonitorTest` again requires sites at +300 and -300 ms to stamp for three hours without the third, now with NTP servers.

**Cost.** A new deployment needs NTP servers.
