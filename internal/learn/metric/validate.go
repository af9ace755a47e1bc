package metric

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/acfl/acfl/api"
)

const (
	maxDefinitionCount = 16
	// maxMagnitude keeps the squares of values finite.
	maxMagnitude = 1e15
	// rangeTolerance is the share of a range by which a sum in float32 can exceed it.
	rangeTolerance = 1e-4
)

var namePattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,39}$`)

// ListNames returns the name of each of definitions.
func ListNames(definitions []api.MetricDefinition) (names []string) {
	for _, definition := range definitions {
		names = append(names, definition.Name)
	}
	return names
}

// ValidateDefinitions returns an error unless definitions can be the setting metrics.
func ValidateDefinitions(definitions []api.MetricDefinition) error {
	if len(definitions) > maxDefinitionCount {
		return fmt.Errorf("metrics has %d elements; the limit is %d", len(definitions), maxDefinitionCount)
	}
	for index, definition := range definitions {
		switch name := definition.Name; {
		case !namePattern.MatchString(name):
			return fmt.Errorf(`metrics has the name %.80q; expected 1 to 40 lowercase letters, digits or "_", starting with a letter`, name)
		case slices.Contains(ListNames(definitions[:index]), name):
			return fmt.Errorf("metrics has the name %q twice", name)
		case definition.Min < -maxMagnitude || definition.Min >= definition.Max || definition.Max > maxMagnitude:
			return fmt.Errorf("metric %q has min %v and max %v; expected min below max, and magnitudes of at most %v",
				name, definition.Min, definition.Max, maxMagnitude)
		}
	}
	return nil
}

// ParseReport returns an *api.Problem that names the first value which definitions do not permit.
func ParseReport(report api.MetricsReport, definitions []api.MetricDefinition) (Report, error) {
	if reasons := api.ListFailureReasons(); report.Failure != "" && !slices.Contains(reasons, report.Failure) {
		return Report{}, api.NewProblem(api.CodeInvalidMetadata, "failure must be one of %v or absent, got %.40q", reasons, report.Failure)
	}
	parsed, names := Report{Values: map[string]float64{}, Failure: report.Failure}, ListNames(definitions)
	for _, name := range slices.Sorted(maps.Keys(report.Metrics)) {
		index, value := slices.Index(names, name), report.Metrics[name]
		if index < 0 {
			return Report{}, api.NewProblem(api.CodeInvalidMetadata, "metric %.80q is not declared; the task's setting metrics has %q", name, names)
		}
		if value.Count == 0 {
			continue
		}
		low, high, mean := definitions[index].Min, definitions[index].Max, value.Sum/float64(value.Count)
		if tolerance := rangeTolerance * (high - low); !(mean >= low-tolerance && mean <= high+tolerance) {
			return Report{}, api.NewProblem(api.CodeInvalidMetadata, "metric %q has sum / count = %v; expected a finite value in its declared range, from %v to %v",
				name, mean, low, high)
		}
		parsed.Values[name] = min(max(mean, low), high)
	}
	return parsed, nil
}
