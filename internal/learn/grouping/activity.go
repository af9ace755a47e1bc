package grouping

// activityPeriodMilliseconds is the shortest absence, in task time, after which a client counts as departed.
const activityPeriodMilliseconds = 14 * 24 * 3600 * 1000

// Activity counts the known clients that have departed, so that no rule weighs a fleet by the phones that it has lost.
//
// Task time is divided into periods. A client is idle if its last update is in the previous period, and departed if
// it is earlier. The index of that update tells which, so the end of a period touches no client's record.
// The zero value has neither kind of client. It uses integers only, because the ledger holds it.
type Activity struct {
	// The last update of a departed client has at most LastDepartedIndex, and that of an idle one at most LastIdleIndex.
	DepartedCount, LastDepartedIndex uint64
	IdleCount, LastIdleIndex         uint64
	PeriodStartMilliseconds          uint64
}

// RemoveClient is called when a client sends an update or is erased. lastIndex is that of its previous update, or 0.
func (a *Activity) RemoveClient(lastIndex uint64) {
	switch {
	case lastIndex == 0:
	case lastIndex <= a.LastDepartedIndex:
		a.DepartedCount--
	case lastIndex <= a.LastIdleIndex:
		a.IdleCount--
	}
}

// AddClient is the inverse of RemoveClient.
func (a *Activity) AddClient(lastIndex uint64) {
	switch {
	case lastIndex == 0:
	case lastIndex <= a.LastDepartedIndex:
		a.DepartedCount++
	case lastIndex <= a.LastIdleIndex:
		a.IdleCount++
	}
}

// AdvanceTime ends the period if it is over. It also lasts for as many updates as clients would depart,
// so that a task without traffic loses none.
func (a *Activity) AdvanceTime(taskTimeMilliseconds, acceptedCount, knownCount uint64) {
	if taskTimeMilliseconds < a.PeriodStartMilliseconds+activityPeriodMilliseconds || acceptedCount-a.LastIdleIndex < a.IdleCount {
		return
	}
	a.DepartedCount, a.LastDepartedIndex = a.DepartedCount+a.IdleCount, a.LastIdleIndex
	a.IdleCount, a.LastIdleIndex, a.PeriodStartMilliseconds = knownCount-a.DepartedCount, acceptedCount, taskTimeMilliseconds
}
