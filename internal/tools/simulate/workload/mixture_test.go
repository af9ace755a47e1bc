package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/floats"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate/model"
)

func TestDeriveReachesTheDivergence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	source := newLanguage(128, random)
	for _, shape := range Shapes {
		for _, expected := range []float64{0, 0.05, 0.3} {
			if actual := source.deriveLanguage(shape, expected,
				random).computeDivergence(source); math.Abs(actual-expected) > 0.1*expected+1e-9 {
				t.Errorf("shape %s: divergence is %g, expected %g", shape, actual, expected)
			}
		}
	}
}

func TestGenerateFollowsTheMixture(t *testing.T) {
	m := ResizeMixture(8)
	m.ClientCount, m.VocabularySize, m.MedianTokenCount, m.FaultyShare, m.DriftShare = 1000, 64, 50, 0.1, 0.2
	w, err := Generate(m, 1)
	require.NoError(t, err)
	sizes, faultyCount, driftCount := map[string]int{}, 0, 0
	for _, client := range w.Clients {
		sizes[client.Phases[0].Community]++
		driftCount += len(client.Phases) - 1
		if client.Behavior != Honest {
			faultyCount++
		}
		if last := client.GetPhase(math.Inf(1)); len(client.Phases) > 1 && last.Community == client.Phases[0].Community {
			t.Fatalf("client %s drifts to its own community", client.ID)
		}
	}
	if len(w.Clients) != 1000 || len(sizes) != 8 || sizes["dialect-07-of-01"] != m.MinCommunitySize ||
		sizes["community-00"] < 3*sizes["community-05"] {
		t.Errorf("community sizes are %v", sizes)
	}
	if faultyCount < 70 || faultyCount > 130 || driftCount < 120 || driftCount > 200 {
		t.Errorf("%d clients are faulty and %d drift, expected about 100 and 160", faultyCount, driftCount)
	}
	again, _ := Generate(m, 1)
	if !slices.Equal(w.Trace, again.Trace) || !slices.Equal(w.InitialParameters, again.InitialParameters) {
		t.Error("the same seed gave another workload")
	}
}

func TestAuthorTakesTopicShareOfTokensFromItsTopics(t *testing.T) {
	const vocabularySize, topicCount, authorCount, tokenCount = 16, 50, 400, 500
	m, random := DefaultMixture(), rand.New(rand.NewPCG(1, 1))
	m.VocabularySize = vocabularySize
	// Topic i repeats the token vocabularySize + i, which the language lacks.
	var topics [][]uint16
	for index := range uint16(topicCount) {
		topics = append(topics, slices.Repeat([]uint16{vocabularySize + index}, topicTokenCount))
	}
	s, shares := slices.Repeat(newLanguage(vocabularySize, random).newSampler()[:1], vocabularySize+topicCount), make([]float64, topicCount)
	for range authorCount {
		isUsed := map[uint16]bool{}
		for _, token := range s.sampleText(tokenCount, m.sampleAuthor(topics, random), random) {
			if token >= vocabularySize {
				isUsed[token] = true
				shares[token-vocabularySize] += 1.0 / (authorCount * tokenCount)
			}
		}
		if len(isUsed) > m.ClientTopicCount {
			t.Fatalf("an author uses %d topics, expected at most %d", len(isUsed), m.ClientTopicCount)
		}
	}
	if total := floats.Sum(shares); math.Abs(total-m.TopicShare) > 0.01 || shares[0] < 3*shares[9] {
		t.Errorf("the topics have the shares %v, expected a sum of %g and Zipf's law", shares, m.TopicShare)
	}
}

func TestGenerateTraceFollowsTheActivities(t *testing.T) {
	traffic := DefaultMixture().Traffic
	activities := []activity{activityRegular, activitySlow, activityLate, activitySilent, activityDeparting}
	memberships := append(make([]int, 996), 1, 2, 3, 4)
	counts, dropOutCount := make([]int, len(memberships)), 0
	for _, row := range traffic.generateTrace(memberships, activities, 1) {
		counts[row.Client]++
		hours, staleHours := row.FetchSeconds/secondsPerHour, (row.UploadSeconds-row.FetchSeconds)/secondsPerHour
		if row.IsDropOut {
			dropOutCount++
			continue
		}
		if isValid := []bool{
			staleHours <= 6, staleHours >= 3, hours >= 28.8, hours < 25.2 || hours >= 50.4, hours < 18,
		}; !isValid[memberships[row.Client]] {
			t.Fatalf("community %d fetches at %g h and uploads %g h later", memberships[row.Client], hours, staleHours)
		}
	}
	slices.Sort(counts)
	busyCount := 0
	for _, count := range counts[800:] {
		busyCount += count
	}
	if busyShare, dropOutShare := float64(busyCount)/60_000, float64(dropOutCount)/60_000; math.Abs(busyShare-0.7) > 0.05 ||
		math.Abs(dropOutShare-0.08) > 0.01 {
		t.Errorf("the busiest fifth sends %g of the check-ins and %g drop out, expected 0.7 and 0.08", busyShare, dropOutShare)
	}
}

func TestGenerateTraceKeepsEachCommunityInItsNight(t *testing.T) {
	traffic := DefaultMixture().Traffic
	traffic.CheckInCount, traffic.NightHours, traffic.TimeZoneCount, traffic.DropOutShare = 3000, 1, 2, 0
	hoursByClient := make([][]int, 3)
	for _, row := range traffic.generateTrace([]int{0, 1, 2}, []activity{activityRegular, activitySlow, activityRegular}, 1) {
		hoursByClient[row.Client] = slices.Compact(append(hoursByClient[row.Client], int(row.FetchSeconds/secondsPerHour)))
		if staleHours := (row.UploadSeconds - row.FetchSeconds) / secondsPerHour; row.Client == 1 && (staleHours < 3 || staleHours > 6) {
			t.Fatalf("an update of the slow community is %g h stale, expected 3 to 6", staleHours)
		}
	}
	if expected := [][]int{{0, 24, 48}, {1, 25, 49}, {0, 24, 48}}; !slices.EqualFunc(hoursByClient, expected, slices.Equal) {
		t.Errorf("the communities fetch in hours %v, expected %v", hoursByClient, expected)
	}
}

func TestValidateNamesTheValue(t *testing.T) {
	for expected, change := range map[string]func(*Mixture){
		"dialect count is 30": func(m *Mixture) { m.DialectCount = 30 },
		"client count is 899": func(m *Mixture) { m.ClientCount = 899 },
		"night in hours is 0": func(m *Mixture) { m.NightHours = 0 },
		"zone count is 0":     func(m *Mixture) { m.TimeZoneCount = 0 },
		"faulty share is NaN": func(m *Mixture) { m.FaultyShare = math.NaN() },
		`shape is "round"`:    func(m *Mixture) { m.Shape = "round" },
		"communities is 30":   func(m *Mixture) { m.SilentCommunityCount = 25 },
	} {
		m := DefaultMixture()
		change(&m)
		if _, err := Generate(m, 1); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestRotateImagesTurnsCounterclockwise(t *testing.T) {
	image := model.Image{Pixels: make([]byte, imageSize)}
	image.Pixels[imageSide-2] = 1 // Row 0, second column from the right.
	if index := slices.Index(rotateImages([]model.Image{image})[0].Pixels, 1); index != imageSide {
		t.Fatalf("the pixel moved to index %d, expected row 1, column 0", index)
	}
}
