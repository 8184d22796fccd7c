package dev.mulberry.fix.order;

import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Reason;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.BitSet;
import java.util.Currency;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quickfix.field.Account;
import quickfix.field.AccountType;
import quickfix.field.AcctIDSource;
import quickfix.field.BidPx;
import quickfix.field.BidSize;
import quickfix.field.BookingType;
import quickfix.field.CFICode;
import quickfix.field.CPProgram;
import quickfix.field.CPRegType;
import quickfix.field.CashMargin;
import quickfix.field.ClOrdID;
import quickfix.field.ClOrdLinkID;
import quickfix.field.ClearingFeeIndicator;
import quickfix.field.ComplianceID;
import quickfix.field.ContractMultiplier;
import quickfix.field.CountryOfIssue;
import quickfix.field.CouponPaymentDate;
import quickfix.field.CouponRate;
import quickfix.field.CreditRating;
import quickfix.field.CustOrderCapacity;
import quickfix.field.DatedDate;
import quickfix.field.DefBidSize;
import quickfix.field.DefOfferSize;
import quickfix.field.EncodedIssuer;
import quickfix.field.EncodedIssuerLen;
import quickfix.field.EncodedSecurityDesc;
import quickfix.field.EncodedSecurityDescLen;
import quickfix.field.EncodedText;
import quickfix.field.EncodedTextLen;
import quickfix.field.ExDestination;
import quickfix.field.Factor;
import quickfix.field.ForexReq;
import quickfix.field.HandlInst;
import quickfix.field.InstrRegistry;
import quickfix.field.InterestAccrualDate;
import quickfix.field.IssueDate;
import quickfix.field.Issuer;
import quickfix.field.LastFragment;
import quickfix.field.LocaleOfIssue;
import quickfix.field.LocateReqd;
import quickfix.field.MaturityDate;
import quickfix.field.MaturityMonthYear;
import quickfix.field.MidPx;
import quickfix.field.MinBidSize;
import quickfix.field.MinOfferSize;
import quickfix.field.MinQty;
import quickfix.field.MktBidPx;
import quickfix.field.MktOfferPx;
import quickfix.field.MoneyLaunderingStatus;
import quickfix.field.NoEvents;
import quickfix.field.NoPartyIDs;
import quickfix.field.NoQuoteEntries;
import quickfix.field.NoQuoteSets;
import quickfix.field.NoSecurityAltID;
import quickfix.field.OfferPx;
import quickfix.field.OfferSize;
import quickfix.field.OrdType;
import quickfix.field.OrderCapacity;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrderRestrictions;
import quickfix.field.OrigClOrdID;
import quickfix.field.OrigOrdModTime;
import quickfix.field.Pool;
import quickfix.field.PositionEffect;
import quickfix.field.PrevClosePx;
import quickfix.field.Price;
import quickfix.field.PriceType;
import quickfix.field.ProcessCode;
import quickfix.field.Product;
import quickfix.field.QtyType;
import quickfix.field.QuoteEntryID;
import quickfix.field.QuoteID;
import quickfix.field.QuoteResponseLevel;
import quickfix.field.QuoteSetID;
import quickfix.field.QuoteType;
import quickfix.field.RedemptionDate;
import quickfix.field.SecondaryClOrdID;
import quickfix.field.SecurityDesc;
import quickfix.field.SecurityExchange;
import quickfix.field.SecurityID;
import quickfix.field.SecurityIDSource;
import quickfix.field.SecuritySubType;
import quickfix.field.SecurityType;
import quickfix.field.SettlCurrency;
import quickfix.field.SettlType;
import quickfix.field.Side;
import quickfix.field.SolicitedFlag;
import quickfix.field.StateOrProvinceOfIssue;
import quickfix.field.Symbol;
import quickfix.field.TargetStrategyParameters;
import quickfix.field.Text;
import quickfix.field.TimeInForce;
import quickfix.field.TotNoQuoteEntries;
import quickfix.field.TradeDate;
import quickfix.field.TradeOriginationDate;
import quickfix.field.TransactTime;
import quickfix.field.UnderlyingSecurityID;
import quickfix.field.UnderlyingSecurityIDSource;
import quickfix.field.UnderlyingSymbol;

/**
 * The fields that an order, replace or quote may have. Each is honoured, has the value that the venue implies, or
 * changes nothing about the trade. Every other field is refused, because ignoring it could trade on other terms than
 * the client's.
 */
public final class FieldRules {
    /** The unit of all prices at the venue. The venue itself compares them as plain numbers. */
    public enum PriceUnit {
        PERCENT_OF_PAR("1", "percent of par"),
        PER_UNIT("2", "per unit");

        private final String priceType;
        private final String description;

        PriceUnit(String priceType, String description) {
            this.priceType = priceType;
            this.description = description;
        }
    }

    /** A field that may be absent, or have {@code value}. */
    private record ImpliedValue(int tag, String name, String value, String meaning) {
        /** A float may have a fraction of zeros. */
        boolean matches(String text) {
            return text.equals(value) || text.replaceFirst("\\.0*$", "").equals(value);
        }
    }

    /** These name or describe the instrument. Those that select a derivative or a repo on it are left out. */
    private static final int[] INSTRUMENT_TAGS = {
        Symbol.FIELD,
        SecurityID.FIELD,
        SecurityIDSource.FIELD,
        NoSecurityAltID.FIELD,
        Product.FIELD,
        CFICode.FIELD,
        SecurityType.FIELD,
        SecuritySubType.FIELD,
        MaturityMonthYear.FIELD,
        MaturityDate.FIELD,
        CouponPaymentDate.FIELD,
        IssueDate.FIELD,
        Factor.FIELD,
        CreditRating.FIELD,
        InstrRegistry.FIELD,
        CountryOfIssue.FIELD,
        StateOrProvinceOfIssue.FIELD,
        LocaleOfIssue.FIELD,
        RedemptionDate.FIELD,
        CouponRate.FIELD,
        SecurityExchange.FIELD,
        Issuer.FIELD,
        EncodedIssuerLen.FIELD,
        EncodedIssuer.FIELD,
        SecurityDesc.FIELD,
        EncodedSecurityDescLen.FIELD,
        EncodedSecurityDesc.FIELD,
        Pool.FIELD,
        CPProgram.FIELD,
        CPRegType.FIELD,
        NoEvents.FIELD,
        DatedDate.FIELD,
        InterestAccrualDate.FIELD
    };

    private static final int[] COMMON_TAGS = {
        Account.FIELD,
        AcctIDSource.FIELD,
        AccountType.FIELD,
        NoPartyIDs.FIELD,
        TransactTime.FIELD,
        Text.FIELD,
        EncodedTextLen.FIELD,
        EncodedText.FIELD,
        OrderCapacity.FIELD,
        CustOrderCapacity.FIELD,
        ExDestination.FIELD,
        OrdType.FIELD
    };

    private static final int[] ORDER_TAGS = {
        ClOrdID.FIELD,
        OrigClOrdID.FIELD,
        OrderID.FIELD,
        Side.FIELD,
        OrderQty.FIELD,
        MinQty.FIELD,
        Price.FIELD,
        TimeInForce.FIELD,
        TargetStrategyParameters.FIELD,
        SecondaryClOrdID.FIELD,
        ClOrdLinkID.FIELD,
        OrigOrdModTime.FIELD,
        TradeOriginationDate.FIELD,
        TradeDate.FIELD,
        HandlInst.FIELD,
        PrevClosePx.FIELD,
        ComplianceID.FIELD,
        SolicitedFlag.FIELD,
        OrderRestrictions.FIELD,
        ClearingFeeIndicator.FIELD,
        PositionEffect.FIELD,
        MoneyLaunderingStatus.FIELD
    };

    private static final int[] QUOTE_TAGS = {
        QuoteID.FIELD,
        QuoteType.FIELD,
        QuoteResponseLevel.FIELD,
        BidPx.FIELD,
        OfferPx.FIELD,
        BidSize.FIELD,
        OfferSize.FIELD,
        MinBidSize.FIELD,
        MinOfferSize.FIELD,
        DefBidSize.FIELD,
        DefOfferSize.FIELD,
        NoQuoteSets.FIELD,
        QuoteSetID.FIELD,
        TotNoQuoteEntries.FIELD,
        LastFragment.FIELD,
        NoQuoteEntries.FIELD,
        QuoteEntryID.FIELD,
        MidPx.FIELD,
        MktBidPx.FIELD,
        MktOfferPx.FIELD,
        UnderlyingSymbol.FIELD,
        UnderlyingSecurityID.FIELD,
        UnderlyingSecurityIDSource.FIELD
    };

    /** With these, Symbol would name only the underlying or the collateral. */
    private static final Set<String> DERIVED_SECURITY_TYPES =
            Set.of("FUT", "OPT", "MLEG", "REPO", "FORWARD", "BUYSELL", "SECLOAN", "SECPLEDGE");

    /** The same as categories of a CFICode: futures, options, swaps, forwards, strategies and financing. */
    private static final String DERIVED_CFI_CATEGORIES = "FOHSJKL";

    private static final String FINANCING_PRODUCT = "13";

    private final List<ImpliedValue> impliedValues;
    private final BitSet orderTags;
    private final BitSet quoteTags;

    public FieldRules(PriceUnit priceUnit, Currency currency) {
        String currencyCode = currency.getCurrencyCode();
        impliedValues = List.of(
                new ImpliedValue(PriceType.FIELD, "PriceType", priceUnit.priceType, priceUnit.description),
                new ImpliedValue(quickfix.field.Currency.FIELD, "Currency", currencyCode, "the venue's currency"),
                new ImpliedValue(SettlCurrency.FIELD, "SettlCurrency", currencyCode, "the venue's currency"),
                new ImpliedValue(SettlType.FIELD, "SettlType", "0", "regular"),
                new ImpliedValue(QtyType.FIELD, "QtyType", "0", "units"),
                new ImpliedValue(ContractMultiplier.FIELD, "ContractMultiplier", "1", "quantities are units"),
                new ImpliedValue(CashMargin.FIELD, "CashMargin", "1", "cash"),
                new ImpliedValue(ProcessCode.FIELD, "ProcessCode", "0", "regular"),
                new ImpliedValue(BookingType.FIELD, "BookingType", "0", "regular"),
                new ImpliedValue(LocateReqd.FIELD, "LocateReqd", "N", "the venue locates no securities"),
                new ImpliedValue(ForexReq.FIELD, "ForexReq", "N", "the venue trades no currencies"));
        orderTags = collectTags(ORDER_TAGS);
        quoteTags = collectTags(QUOTE_TAGS);
    }

    /** Checks a NewOrderSingle or an OrderCancelReplaceRequest. */
    void requireSupportedOrder(InboundFields order) throws RequestRefusal {
        order.requireValue(OrdType.FIELD, "OrdType must be 2 (limit)", "2");
        requireSupportedFields(order, orderTags);
        if (order.hasField(TradeDate.FIELD) && !isCurrentDate(order.getText(TradeDate.FIELD))) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT, "TradeDate must be today, got " + order.getText(TradeDate.FIELD));
        }
    }

    /** Checks a Quote, or one level of a MassQuote: its body, a set or an entry. */
    void requireSupportedQuote(InboundFields fields) throws RequestRefusal {
        fields.requireValue(OrdType.FIELD, "OrdType must be 2 (limit)", "", "2");
        fields.requireValue(QuoteType.FIELD, "QuoteType must be 1 (tradeable)", "", "1");
        requireSupportedFields(fields, quoteTags);
    }

    private void requireSupportedFields(InboundFields fields, BitSet supportedTags) throws RequestRefusal {
        fields.requireOnlyTags(supportedTags);
        for (ImpliedValue implied : impliedValues) {
            String value = fields.getText(implied.tag());
            if (!value.isEmpty() && !implied.matches(value)) {
                throw new RequestRefusal(
                        Reason.INVALID_ARGUMENT,
                        implied.name() + " must be " + implied.value() + " (" + implied.meaning() + "), got " + value);
            }
        }
        String securityType = fields.getText(SecurityType.FIELD);
        if (DERIVED_SECURITY_TYPES.contains(securityType)) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "SecurityType " + securityType + " is not supported");
        }
        String cfiCode = fields.getText(CFICode.FIELD);
        if (!cfiCode.isEmpty() && DERIVED_CFI_CATEGORIES.indexOf(cfiCode.charAt(0)) >= 0) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "CFICode " + cfiCode + " is not supported");
        }
        if (fields.getText(Product.FIELD).equals(FINANCING_PRODUCT)) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "Product " + FINANCING_PRODUCT + " is not supported");
        }
    }

    /** Returns whether it is {@code date} in some time zone. */
    private static boolean isCurrentDate(String date) {
        return Stream.of(ZoneOffset.MIN, ZoneOffset.UTC, ZoneOffset.MAX)
                .anyMatch(offset -> LocalDate.now(offset)
                        .format(DateTimeFormatter.BASIC_ISO_DATE)
                        .equals(date));
    }

    /**
     * Refuses a query with a criterion that its answer would ignore. Descriptions of an instrument are no criteria if
     * the query names that instrument.
     */
    static void requireOnlyCriteria(InboundFields query, boolean namesInstrument, int... supportedTags)
            throws RequestRefusal {
        BitSet tags = new BitSet();
        IntStream.concat(
                        IntStream.of(supportedTags),
                        namesInstrument ? IntStream.of(INSTRUMENT_TAGS) : IntStream.of(Symbol.FIELD))
                .forEach(tags::set);
        query.requireOnlyTags(tags);
    }

    private BitSet collectTags(int[] messageTags) {
        BitSet tags = new BitSet();
        List.of(INSTRUMENT_TAGS, COMMON_TAGS, messageTags)
                .forEach(array -> IntStream.of(array).forEach(tags::set));
        impliedValues.forEach(implied -> tags.set(implied.tag()));
        return tags;
    }
}
