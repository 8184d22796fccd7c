# A resend at another site traded twice

**Found by** two independent testers (models).

**Symptom.** An order of 50 filled at site a. The application restarted at site b and resent it, as the Python manual allowed, and the history had 100. So did a Java `resend` after `moveToSite`.

**Cause.** Only the site that ran a request remembers its id. `Session.resend` took the caller's word that the site was the same.

**Fix.** `Resender` sends a copy only if it cannot start a second time, and resolves every other request. [The decision](../../decisions/resend-site.md) has the options.
The command line's `--request-id` also names new requests, so it states its own site, and refuses an id only if the history shows that it ran at another.

**Cost.** A resend that names no first site takes one more query. If it had never arrived, it is now rejected as not run instead of started, and that answer waits for all sites.

**Tests.** `ResendSiteTest`, `test_a_resend_at_another_site_returns_the_first_outcome` and `test_a_resend_starts_only_at_the_site_of_its_first_copy`.
