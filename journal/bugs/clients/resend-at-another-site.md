# A Python resend at another site traded twice

**Found by** an independent tester (a model).

**Symptom.** An order of 50 filled at site a. The application restarted at site b and resent it, as the Python manual allowed, and the history had 100.

**Cause.** Only the site that ran a request remembers its id. The JSON session passed every resend to `Session.resend`, whose caller vouches that the site is the same.

**Fix.** `Resends` sends a copy only if it cannot start a second time, and resolves every other request. [The decision](../../decisions/resend-site.md) has the options.

**Cost.** A resend that names no `first_site` takes one more query. If it had never arrived, it is now rejected as not run instead of started, and that answer waits for all sites.

**Tests.** `test_a_resend_at_another_site_returns_the_first_outcome` and `test_a_resend_starts_only_at_the_site_of_its_first_copy`.
