package dev.mulberry.audit;

import dev.mulberry.audit.check.Rule;
import dev.mulberry.audit.record.Incidents;
import dev.mulberry.audit.recorder.Recorder;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** Selects the rules that must make a check in a run. */
final class ExpectedRules {
    private static final Set<Rule> LOST_SITE_RULES = EnumSet.of(
            Rule.CONFIRMED_FILL_SURVIVES,
            Rule.CUT_OFF_IS_REPORTED,
            Rule.CUT_OFF_IS_EXACT,
            Rule.LOST_ORDER_ENDS,
            Rule.MINIMUM_SURVIVES_CUT_OFF);

    private ExpectedRules() {}

    /**
     * Returns all rules but those of another feature, of an incident that the run did not have, or of a request that
     * its client library cannot send.
     */
    static Set<Rule> selectRules(Set<Feature> features, Incidents incidents) {
        Set<Rule> rules = EnumSet.allOf(Rule.class);
        Arrays.stream(Feature.values())
                .filter(feature -> !features.contains(feature))
                .forEach(feature -> rules.removeIf(rule -> rule.getPromise().equalsIgnoreCase(feature.name())));
        if (incidents.retirements().isEmpty()) {
            rules.removeAll(LOST_SITE_RULES);
        }
        if (incidents.siteUpgrades().isEmpty()) {
            rules.remove(Rule.SITES_IMPORT_DURING_UPGRADE);
        }
        if (incidents.isolations().isEmpty()) {
            rules.remove(Rule.CONFIRMATION_NEEDS_SECOND_SITE);
        }
        if (!Recorder.hasExpirySupport()) {
            rules.remove(Rule.POSTING_STARTS_BEFORE_EXPIRY);
        }
        return rules;
    }
}
