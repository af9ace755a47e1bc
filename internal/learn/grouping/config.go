// Package grouping holds the learning rules: the competition between seeds, the balance weight,
// and the effect of merges, splits and retirements. It does no I/O and reads no
// clock. Times are task time in seconds. docs/algorithm.md explains the method.
package grouping

import (
	"fmt"

	"github.com/acfl/acfl/internal/learn/optimizer"
)

// Config holds the settings of the method. Every threshold is scale-free.
type Config struct {
	// InitialSeeds is the number of groups that a task starts with.
	InitialSeeds int `toml:"initial_seeds" json:"initial_seeds"`
	// SpareSeeds is the number of seeds that compete without serving clients.
	SpareSeeds int `toml:"spare_seeds" json:"spare_seeds"`
	// MaxGroups is the group count at which a split must replace a weaker group.
	MaxGroups int `toml:"max_groups" json:"max_groups"`
	// CentroidMemory caps the balanced mass in a centroid's running mean, so that it follows drift.
	CentroidMemory float64 `toml:"centroid_memory" json:"centroid_memory"`
	// RivalPush is the runner-up's step away from a signature, relative to the winner's pull.
	RivalPush float64 `toml:"rival_push" json:"rival_push"`
	// SupportHalfLifeSeconds is the half-life of a seed's support.
	SupportHalfLifeSeconds float64 `toml:"support_half_life_s" json:"support_half_life_s"`
	// RetireAfterSeconds is the shortest absence of all its clients that retires an established group.
	RetireAfterSeconds float64 `toml:"retire_after_s" json:"retire_after_s"`
	// TransitionShare is the share of an inherited group's former clients that must migrate before the reviewer may remove it.
	TransitionShare float64 `toml:"transition_share" json:"transition_share"`

	// GroupCost is the held-out loss, in nats an example, that a group must save its own clients.
	GroupCost float64 `toml:"group_cost" json:"group_cost"`
	// MinGroupClients is the fewest distinct clients that a split puts on either side.
	MinGroupClients int `toml:"min_group_clients" json:"min_group_clients"`

	// StepSize is the multiple of the mean delta by which a task's first steps move its most active parameters. It adapts from there.
	StepSize float64 `toml:"step_size" json:"step_size"`
	// StepDamping is the least mass that is added to every update's staleness. The damping adapts above it.
	StepDamping float64 `toml:"step_damping" json:"step_damping"`
	// ClipMultiple is the multiple of a group's median delta norm above which a delta is scaled down.
	ClipMultiple float64 `toml:"clip_multiple" json:"clip_multiple"`
	// MinReleaseClients is the number of distinct contributors after which the candidate model advances.
	MinReleaseClients int `toml:"min_release_clients" json:"min_release_clients"`
	// MinPublicationClients is the number of further distinct contributors after which a group's model is published again.
	MinPublicationClients int `toml:"min_publication_clients" json:"min_publication_clients"`
}

// DefaultConfig returns the one configuration that docs/algorithm.md reports results for.
func DefaultConfig() Config {
	return Config{
		InitialSeeds:           96,
		SpareSeeds:             8,
		MaxGroups:              512,
		CentroidMemory:         1000,
		RivalPush:              0.05,
		SupportHalfLifeSeconds: 24 * 3600,
		RetireAfterSeconds:     7 * 24 * 3600,
		TransitionShare:        0.75,
		GroupCost:              0.05,
		MinGroupClients:        5,
		StepSize:               1.5,
		StepDamping:            1.5,
		ClipMultiple:           3,
		MinReleaseClients:      5,
		MinPublicationClients:  100,
	}
}

// GetOptimizerSettings returns the settings of the model step.
func (c Config) GetOptimizerSettings() optimizer.Settings {
	return optimizer.Settings{InitialStepSize: c.StepSize, MinDamping: c.StepDamping}
}

// Validate returns an error that names the first key whose value is out of range.
func (c Config) Validate() error {
	const maxSeconds = 1e10
	ranges := []struct {
		key              string
		value, low, high float64
	}{
		{"max_groups", float64(c.MaxGroups), 1, 4096},
		{"initial_seeds", float64(c.InitialSeeds), 1, float64(c.MaxGroups)},
		{"spare_seeds", float64(c.SpareSeeds), 0, 256},
		{"centroid_memory", c.CentroidMemory, 10, 1e9},
		{"rival_push", c.RivalPush, 0, 0.5},
		{"support_half_life_s", c.SupportHalfLifeSeconds, 1, maxSeconds},
		{"retire_after_s", c.RetireAfterSeconds, 1, maxSeconds},
		{"transition_share", c.TransitionShare, 0, 1},
		{"group_cost", c.GroupCost, 0, 1e3},
		{"min_group_clients", float64(c.MinGroupClients), 4, 100},
		{"step_size", c.StepSize, 1e-6, 100},
		{"step_damping", c.StepDamping, 0.01, 1e6},
		{"clip_multiple", c.ClipMultiple, 1, 1e6},
		{"min_release_clients", float64(c.MinReleaseClients), 1, 1000},
		{"min_publication_clients", float64(c.MinPublicationClients), 1, 1000},
	}
	for _, r := range ranges {
		if !(r.value >= r.low && r.value <= r.high) {
			return fmt.Errorf("grouping.%s is %v; expected a value from %v to %v", r.key, r.value, r.low, r.high)
		}
	}
	return nil
}

// GetMinTestClients returns the number of clients on one side from which a failed test counts as evidence against a group.
// As few as MinGroupClients pass only if they differ greatly from the others.
func (c Config) GetMinTestClients() int { return max(c.MinGroupClients, 8) }
