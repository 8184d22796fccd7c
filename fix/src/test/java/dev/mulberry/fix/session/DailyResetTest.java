package dev.mulberry.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

class DailyResetTest extends SessionTestBase {
    private static final DailyReset NEW_YORK_EVENING =
            new DailyReset(LocalTime.of(17, 30), ZoneId.of("America/New_York"), /* enforced= */ true);

    @Test
    void firstLogonOfANewDayResetsWithoutTheFlagAndRepeatsNoReport() throws Exception {
        session.sendReport("yesterday");
        session.runSeconds(5);
        session.expectMessages("35=9|34=2", "35=1|112=DELIVERY-3");
        session.receiveMessage("0", 2, "112=DELIVERY-3|");
        session.getMessages().setStartTime(SessionFixture.NOW.minusSeconds(86_400));

        session.logOn(1, "");
        session.receiveMessage("2", 2, "7=1|16=0|");

        session.expectMessages("35=A|34=1", "35=4|34=1|36=2");
        assertThat(session.getMessages().getStartTime()).isEqualTo(SessionFixture.NOW);
    }

    @Test
    void sessionThatContinuesIsNotResetByDefault() throws Exception {
        session.getMessages().setStartTime(SessionFixture.NOW.minusSeconds(86_400));

        session.logOn(2, "");

        session.expectMessages("35=A|34=2");
    }

    @Test
    void lowSequenceWithinADayIsStillRefused() {
        assertThat(session.parseLogon(session.formatBody("A", 1, "98=0|108=30|"))
                        .findSequenceError(session.getMessages()))
                .contains("MsgSeqNum too low");
    }

    @Test
    void enforcedResetFollowsDaylightSavingTime() {
        Instant startTime = Instant.parse("2027-03-13T22:30:00Z");

        assertThat(NEW_YORK_EVENING.endsSession(startTime, Instant.parse("2027-03-14T21:29:59Z")))
                .isFalse();
        assertThat(NEW_YORK_EVENING.endsSession(startTime, Instant.parse("2027-03-14T21:30:00Z")))
                .isTrue();
        assertThat(NEW_YORK_EVENING.resetsAtLogon(startTime, Instant.parse("2027-03-14T21:30:00Z"), 3))
                .isTrue();
    }

    @Test
    void sessionOfThePreviousReleaseIsResetOnlyOnRequest() {
        assertThat(NEW_YORK_EVENING.resetsAtLogon(Instant.EPOCH, SessionFixture.NOW, 500))
                .isFalse();
        assertThat(NEW_YORK_EVENING.resetsAtLogon(Instant.EPOCH, SessionFixture.NOW, 1))
                .isTrue();
    }
}
