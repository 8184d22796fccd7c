package dev.mulberry.node.control;

import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One attempt to retire a site. The proposing site and the consenting site each record it in a setting of their own,
 * which every release stores and relays.
 *
 * @param siteTransitionCount the retire and join orders that the proposer held; any further order voids the proposal
 * @param attemptId random, so that a consent never covers a later attempt
 */
record RetirementProposal(int target, int proposer, int siteTransitionCount, long attemptId) {
    private static final String SEPARATOR = "/";

    static String getProposalKey(int site) {
        return "retirement.proposal." + NodeId.formatSiteName(site);
    }

    static String getConsentKey(int site) {
        return "retirement.consent." + NodeId.formatSiteName(site);
    }

    /**
     * Only its own site writes such a key, so that of a retired site stays, without effect, until the replacement
     * clears it.
     */
    static boolean isKeyOfRetiredSite(String key, ReferenceData data) {
        return IntStream.range(0, data.getSiteCount())
                .filter(site -> data.getSiteState(site).retired())
                .anyMatch(site -> key.equals(getProposalKey(site))
                        || key.equals(getConsentKey(site))
                        || IntStream.range(0, data.getSiteCount())
                                .anyMatch(target -> key.equals(ProvisionalRetirements.getKey(site, target))));
    }

    /** Throws {@link CommandException} unless {@code value} is a result of {@link #formatValue}. */
    static RetirementProposal parseValue(String value) {
        Arguments fields = new Arguments(List.of(value.split(SEPARATOR, -1)));
        return new RetirementProposal(
                fields.getSite(0),
                fields.getSite(1),
                fields.parseArgument(2, "site transition count", Integer::parseInt),
                fields.parseArgument(3, "attempt id", Long::parseLong));
    }

    /**
     * Returns the open proposal to which {@code site} has consented. The site takes part in no other site's retirement
     * meanwhile.
     */
    static Optional<RetirementProposal> findOpenConsent(ReferenceState state, int site) {
        return Optional.ofNullable(state.getData().getSettings().get(getConsentKey(site)))
                .map(RetirementProposal::parseValue)
                .filter(proposal -> proposal.isOpen(state));
    }

    String formatValue() {
        return String.join(
                SEPARATOR,
                NodeId.formatSiteName(target),
                NodeId.formatSiteName(proposer),
                Integer.toString(siteTransitionCount),
                Long.toString(attemptId));
    }

    /** Returns whether {@code state} holds the proposal, and neither its withdrawal nor a decision. */
    boolean isOpen(ReferenceState state) {
        return isRecorded(state.getData(), getProposalKey(proposer))
                && state.countSiteTransitions() == siteTransitionCount;
    }

    boolean hasConsent(ReferenceData data, int consentingSite) {
        return isRecorded(data, getConsentKey(consentingSite));
    }

    private boolean isRecorded(ReferenceData data, String key) {
        return formatValue().equals(data.getSettings().get(key));
    }
}
