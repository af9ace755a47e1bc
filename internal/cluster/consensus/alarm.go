package consensus

import "log/slog"

type alarmType int

const (
	unverifiedDiskAlarm alarmType = iota
	promotionAlarm
	stateHashAlarm
	lagAlarm
	degradedAlarm
	historyConflictAlarm
	divergedStoreAlarm
)

// alarmSet holds the conditions that an operator should know of.
type alarmSet struct {
	*lifetime
	logger *slog.Logger
	texts  map[alarmType]string // belongs to the loop
}

// setAlarm raises an alarm, or clears it if text is empty.
func (a *alarmSet) setAlarm(alarm alarmType, text string) {
	if text == "" {
		delete(a.texts, alarm)
	} else if a.texts[alarm] != text {
		a.logger.Warn("alarm", "detail", text)
		a.texts[alarm] = text
	}
}

// reportAlarm is setAlarm for goroutines other than the loop.
func (a *alarmSet) reportAlarm(alarm alarmType, text string) {
	_ = a.runOnLoop(a.ctx, func() error {
		a.setAlarm(alarm, text)
		return nil
	})
}
