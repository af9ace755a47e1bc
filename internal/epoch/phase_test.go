package epoch

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPhaseCancelsOnlyStuckCallsAndStragglers(t *testing.T) {
	const never = 100
	// All times are seconds since the start. The timeout is 20, and the last attempt took 5.
	for name, test := range map[string]struct {
		finishSeconds                 []int
		runningCount                  int
		progressEnd, lagStart, lagEnd int
		expectedCancellation          int
	}{
		"all are slow":                       {nil, 4, never, 0, 0, never},
		"half are slow":                      {[]int{1, 1}, 2, never, 0, 0, never},
		"all are stuck":                      {nil, 4, 0, 0, 0, 20},
		"all are stuck early":                {nil, 4, 10, 0, 0, 20},
		"all are stuck late":                 {nil, 4, 30, 0, 0, 40},
		"one is slow":                        {[]int{1, 2, 3}, 1, never, 0, 0, 20},
		"one is slower than the slow others": {[]int{1, 2, 30}, 1, never, 0, 0, 60},
		"one lags":                           {[]int{1, 2, 3}, 1, never, 7, never, 7},
		"one lags while others work":         {[]int{1, 2, 8}, 1, never, 3, 12, 20},
		"one lags early":                     {[]int{0, 0, 0}, 1, never, 1, never, 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			second := 0
			p := phase{startTime: time.Now(), timeout: 20 * time.Second, attemptDuration: 5 * time.Second, finished: nodeDurations{}}
			p.isCurrent = func(node uint64) bool {
				return int(node) < len(test.finishSeconds) || second < test.lagStart || second >= test.lagEnd
			}
			p.getProgressTime = func(uint64) time.Time {
				return p.startTime.Add(time.Duration(min(second, test.progressEnd)) * time.Second)
			}
			for node := range len(test.finishSeconds) + test.runningCount {
				p.runningNodes = append(p.runningNodes, uint64(node))
			}
			for ; second < never; second++ {
				for node, finishSecond := range test.finishSeconds {
					if finishSecond == second {
						p.finishCall(uint64(node))
					}
				}
				if p.checkRunningCalls() != nil {
					break
				}
				time.Sleep(time.Second)
			}
			if second != test.expectedCancellation {
				t.Errorf("%s: the calls are cancelled after %d s, expected %d", name, second, test.expectedCancellation)
			}
		})
	}
}
