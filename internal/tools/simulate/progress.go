package simulate

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/acfl/acfl/api"
)

const (
	progressLineCount = 24
	progressBarWidth  = 48
)

// NewProgressPrinter returns a ReplayOptions.OnEpoch that prints a line at regular intervals of
// simulated time. Each line ends with a bar for the group count, so the lines form a chart.
func NewProgressPrinter(ctx context.Context, backend Backend, output io.Writer) func(Progress) error {
	nextLine, firstGroupCount := 0, 0
	return func(p Progress) error {
		if p.AtSeconds*progressLineCount < float64(nextLine)*p.DurationSeconds {
			return nil
		}
		groups, err := backend.ListGroups(ctx)
		if err != nil {
			return fmt.Errorf("list groups: %w", err)
		}
		events, err := backend.ListEvents(ctx)
		if err != nil {
			return fmt.Errorf("list events: %w", err)
		}
		eventCounts := map[api.EventType]int{}
		for _, event := range events {
			eventCounts[event.Type]++
		}
		if nextLine == 0 {
			firstGroupCount = max(len(groups.Groups), 1)
			fmt.Fprintln(output, "DONE     TIME  UPDATES  MERGES  SPLITS  RETIRED  GROUPS")
		}
		share := p.AtSeconds / max(p.DurationSeconds, 1)
		nextLine = int(share*progressLineCount) + 1
		barLength := min((len(groups.Groups)*progressBarWidth+firstGroupCount-1)/firstGroupCount, progressBarWidth)
		fmt.Fprintf(output, "%3.0f%%  %5.1f h  %7d  %6d  %6d  %7d  %6d %s\n", 100*share, p.AtSeconds/secondsPerHour, p.AcknowledgedCount,
			eventCounts[api.EventMerge], eventCounts[api.EventSplit],
			eventCounts[api.EventRetire], len(groups.Groups), strings.Repeat("#", barLength))
		return nil
	}
}
