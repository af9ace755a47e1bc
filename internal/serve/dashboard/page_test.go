package dashboard_test

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/acfl/acfl/internal/testutil/require"
)

const waitTimeout = time.Minute

// page is a browser tab.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) page {
	executable, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 5*waitTimeout)
	t.Cleanup(cancelTimeout)
	// A secure test cluster has its own certificate authority.
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(executable), chromedp.WSURLReadTimeout(waitTimeout), chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-back-forward-cache", false))...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	t.Cleanup(cancelBrowser)
	p := page{t, ctx}
	p.runActions(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(url))
	return p
}

func (p page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func (p page) setHash(hash string) {
	p.t.Helper()
	require.Value(chromedp.Run(p.ctx, chromedp.Evaluate[string](fmt.Sprintf("location.hash = %q", hash))))
}

func (p page) runScript(script string) {
	p.t.Helper()
	require.Value(chromedp.Run(p.ctx, chromedp.Evaluate[bool](script+"; true")))
}

// waitForScript waits until script returns expected. It may fail during a navigation.
func (p page) waitForScript(script string, expected ...string) {
	p.t.Helper()
	require.WaitUntil(p.t, waitTimeout, fmt.Sprintf("%s returns %q", script, expected), func() bool {
		actual, err := chromedp.Run(p.ctx, chromedp.Evaluate[[]string](script))
		return err == nil && slices.Equal(actual, expected)
	})
}

// waitForResult waits until script returns strings that satisfy isExpected. expectation is for the failure message.
func (p page) waitForResult(script string, expectation any, isExpected func([]string) bool) {
	p.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		result, err := chromedp.Run(p.ctx, chromedp.Evaluate[[]string](script))
		if err == nil && isExpected(result) {
			return
		}
		if err != nil || time.Now().After(deadline) {
			p.t.Fatalf("%s\nreturns %q (error %v), expected %#v", script, result, err, expectation)
		}
	}
}

// buildTextScript returns the script that lists the texts of the visible elements that match selector.
func buildTextScript(selector string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility())
		.map((e) => (e.innerText ?? e.textContent).replace(/\s+/g, " ").trim())`, selector)
}

func (p page) waitForTexts(selector string, expected ...string) {
	p.t.Helper()
	p.waitForResult(buildTextScript(selector), expected, func(texts []string) bool { return slices.Equal(texts, expected) })
}

// waitForMatch matches pattern against the texts, joined by "|".
func (p page) waitForMatch(selector, pattern string) {
	p.t.Helper()
	p.waitForResult(buildTextScript(selector), pattern, func(texts []string) bool {
		return regexp.MustCompile(pattern).MatchString(strings.Join(texts, "|"))
	})
}

func (p page) waitForCount(selector string, expected int) {
	p.t.Helper()
	p.waitForResult(buildTextScript(selector), expected, func(texts []string) bool { return len(texts) == expected })
}

// expectZeroRate fails unless the next rate that the tile at position shows is 0. Waiting for 0 would miss a transient error.
func (p page) expectZeroRate(position int) {
	p.t.Helper()
	p.waitForResult(buildTextScript(fmt.Sprintf("#tiles > :nth-child(%d) strong", position)), "a rate", func(texts []string) bool {
		hasRate := len(texts) == 1 && texts[0] != "– /s"
		if hasRate && texts[0] != "0 /s" {
			p.t.Errorf("tile %d shows %s, expected 0 /s", position, texts[0])
		}
		return hasRate
	})
}

// layoutFaultScript lists horizontal overflow, and the chart labels that are under 10 px high, clipped or overlapping.
const layoutFaultScript = `[
	...[...document.querySelectorAll("html, .panel, .scroll")].filter((e) => e.scrollWidth > e.clientWidth).map((e) => "overflow in " + e.innerText.slice(0, 40)),
	...[...document.querySelectorAll("svg")].filter((chart) => chart.checkVisibility()).flatMap((chart) => {
		const frame = chart.getBoundingClientRect();
		const labels = [...chart.querySelectorAll("text")].map((e) => Object.assign(e.getBoundingClientRect(), { text: e.textContent }));
		const isOverlapping = (a) => labels.some((b) => a !== b && a.left < b.right && b.left < a.right && a.top + 2 < b.bottom && b.top + 2 < a.bottom);
		return labels.filter((a) => a.height < 10 || a.left < frame.left - 1 || a.right > frame.right + 1 || isOverlapping(a)).map((a) => chart.id + " label " + a.text);
	}),
]`

func (p page) expectReadableLayout() {
	p.t.Helper()
	for _, width := range []int64{390, 1280} {
		p.runActions(chromedp.EmulateViewport(width, 800))
		p.waitForResult(layoutFaultScript, fmt.Sprint("no fault at width ", width), func(faults []string) bool { return len(faults) == 0 })
	}
}
