package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.AddRestrictionDecoder;
import dev.mulberry.node.control.codec.CloseVenueDecoder;
import dev.mulberry.node.control.codec.CompleteCommandDecoder;
import dev.mulberry.node.control.codec.DefineAccountsDecoder;
import dev.mulberry.node.control.codec.DefineDailyLimitsDecoder;
import dev.mulberry.node.control.codec.DefineInstrumentRulesDecoder;
import dev.mulberry.node.control.codec.DefineReferencePricesDecoder;
import dev.mulberry.node.control.codec.DefineRiskRulesDecoder;
import dev.mulberry.node.control.codec.EditCounterpartiesDecoder;
import dev.mulberry.node.control.codec.EnterPhaseDecoder;
import dev.mulberry.node.control.codec.LoadScheduleDecoder;
import dev.mulberry.node.control.codec.MessageHeaderDecoder;
import dev.mulberry.node.control.codec.PutSettingDecoder;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.control.codec.SetQuoteProtectionDecoder;
import dev.mulberry.protocol.AccountRole;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One immutable, encoded change to reference data: a random id that is unique in the cluster, one SBE message and an
 * {@link Attribution}.
 */
final class Change {
    static final int MESSAGE_OFFSET = Long.BYTES;

    private final DirectBuffer buffer;

    Change(byte[] bytes) {
        this.buffer = new UnsafeBuffer(bytes);
        buffer.boundsCheck(MESSAGE_OFFSET, MessageHeaderDecoder.ENCODED_LENGTH);
    }

    long getId() {
        return buffer.getLong(0, ByteOrder.LITTLE_ENDIAN);
    }

    ControlMessage getMessage() {
        return new ControlMessage(buffer, MESSAGE_OFFSET, buffer.capacity() - MESSAGE_OFFSET);
    }

    Attribution getAttribution() {
        return new MessageHeaderDecoder().wrap(buffer, MESSAGE_OFFSET).version() < Attribution.FIRST_SCHEMA_VERSION
                ? Attribution.NONE
                : Attribution.decodeTrailer(buffer.byteArray());
    }

    /**
     * Returns false if only a newer release knows the change's kind or a value in it. Kinds are numbered consecutively.
     */
    boolean isSupported() {
        ControlMessage message = getMessage();
        return switch (message.getTemplateId()) {
            case AddRestrictionDecoder.TEMPLATE_ID ->
                message.decode(new AddRestrictionDecoder()).kind().value() != RestrictionKind.SBE_UNKNOWN.value();
            case DefineAccountsDecoder.TEMPLATE_ID -> hasKnownRoles(message.decode(new DefineAccountsDecoder()));
            case DefineInstrumentRulesDecoder.TEMPLATE_ID -> true;
            case PutSettingDecoder.TEMPLATE_ID -> {
                PutSettingDecoder setting = message.decode(new PutSettingDecoder());
                yield PolicyKeys.isReadable(setting.key(), setting.value());
            }
            case DefineRiskRulesDecoder.TEMPLATE_ID,
                    DefineReferencePricesDecoder.TEMPLATE_ID,
                    DefineDailyLimitsDecoder.TEMPLATE_ID -> true;
            case CloseVenueDecoder.TEMPLATE_ID -> true;
            case EditCounterpartiesDecoder.TEMPLATE_ID, SetQuoteProtectionDecoder.TEMPLATE_ID -> true;
            case LoadScheduleDecoder.TEMPLATE_ID, EnterPhaseDecoder.TEMPLATE_ID -> ScheduleChanges.isReadable(this);
            default -> message.getTemplateId() <= CompleteCommandDecoder.TEMPLATE_ID;
        };
    }

    /** Returns the encoding, which fills the buffer's capacity and its byte array. */
    DirectBuffer getBuffer() {
        return buffer;
    }

    private static boolean hasKnownRoles(DefineAccountsDecoder definition) {
        for (DefineAccountsDecoder.AccountsDecoder row : definition.accounts()) {
            if (AccountRole.get(row.role()).value() == AccountRole.SBE_UNKNOWN.value()) {
                return false;
            }
            row.sbeSkip();
        }
        return true;
    }
}
