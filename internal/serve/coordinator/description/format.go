package description

import (
	"fmt"
	"math"
)

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

// formatStatistic rounds to three significant digits, or to an integer if that has more.
func formatStatistic(value float64) string {
	if magnitude := math.Abs(value); magnitude >= 100 && magnitude < 1e9 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.3g", value)
}

func formatDuration(seconds float64) string {
	for _, unit := range []struct {
		name    string
		seconds float64
	}{{"days", 24 * 3600}, {"hours", 3600}, {"minutes", 60}} {
		if seconds >= 2*unit.seconds {
			return formatStatistic(seconds/unit.seconds) + " " + unit.name
		}
	}
	return formatStatistic(seconds) + " s"
}
