package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// workloadFlags select the workload of a simulation.
type workloadFlags struct {
	textDirectory, imageDirectory string
	mixture                       workload.Mixture
}

func (f *workloadFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.textDirectory, "workload", "", "`directory` of a recorded workload")
	flags.StringVar(&f.imageDirectory, "images", "",
		"`directory` with Fashion-MNIST's IDX files, for a task of four rotations; takes the trace flags")
	command.MarkFlagsMutuallyExclusive("workload", "images")
	f.mixture = workload.DefaultMixture()
	addFlags := func(set *pflag.FlagSet, conflicts ...string) {
		flags.AddFlagSet(set)
		set.VisitAll(func(flag *pflag.Flag) {
			for _, conflict := range conflicts {
				command.MarkFlagsMutuallyExclusive(flag.Name, conflict)
			}
		})
	}
	addFlags(newMixtureFlags(&f.mixture), "workload", "images")
	addFlags(newTrafficFlags(&f.mixture.Traffic), "workload")
}

func newMixtureFlags(m *workload.Mixture) *pflag.FlagSet {
	flags := &pflag.FlagSet{}
	flags.IntVar(&m.CommunityCount, "communities", m.CommunityCount,
		"hidden communities, dialects included; the defaults of the other counts follow it")
	flags.IntVar(&m.DialectCount, "dialects", m.DialectCount, "small communities that are close to a large one")
	flags.IntVar(&m.ClientCount, "clients", m.ClientCount, "client count")
	flags.IntVar(&m.MinCommunitySize, "min-community-size", m.MinCommunitySize, "clients in a dialect; the other communities are larger")
	flags.IntVar(&m.VocabularySize, "vocabulary", m.VocabularySize, "distinct tokens, from 16 to 512")
	flags.Float64Var(&m.CommunityDivergence, "community-divergence", m.CommunityDivergence,
		"nats a token between a community and the public text")
	flags.Float64Var(&m.DialectDivergence, "dialect-divergence", m.DialectDivergence, "nats a token between a dialect and its parent")
	flags.StringVar((*string)(&m.Shape), "shape", string(m.Shape),
		fmt.Sprintf("kind of difference between communities: one of %s", workload.Shapes))
	flags.IntVar(&m.MedianTokenCount, "tokens", m.MedianTokenCount, "median size of a client's training text")
	flags.Float64Var(&m.TokenCountSpread, "token-spread", m.TokenCountSpread, "standard deviation of the logarithm of that size")
	flags.Float64Var(&m.QuirkShare, "quirk-share", m.QuirkShare, "share of a client's tokens from its personal vocabulary")
	flags.IntVar(&m.TopicCount, "topics", m.TopicCount, "topics of each community; its dialects share them")
	flags.IntVar(&m.ClientTopicCount, "client-topics", m.ClientTopicCount, "topics that each client mixes, if --topics is positive")
	flags.Float64Var(&m.TopicShare, "topic-share", m.TopicShare, "share of a client's tokens from its topics, if --topics is positive")
	flags.Float64Var(&m.DriftShare, "drift-share", m.DriftShare, "share of clients that draw a new community during the trace")
	flags.Float64Var(&m.FaultyShare, "faulty-share", m.FaultyShare, "share of clients that send negated, scaled or random updates")
	return flags
}

func newTrafficFlags(t *workload.Traffic) *pflag.FlagSet {
	flags := &pflag.FlagSet{}
	flags.IntVar(&t.CheckInCount, "checkins", t.CheckInCount, "trace: check-in count")
	flags.Float64Var(&t.DurationHours, "hours", t.DurationHours, "trace: simulated duration")
	flags.Float64Var(&t.NightHours, "night-hours", t.NightHours, "trace: hours of each day in which a community checks in; 1 gives bursts")
	flags.IntVar(&t.TimeZoneCount, "time-zones", t.TimeZoneCount, "trace: time zones, whose nights start one hour apart")
	flags.Float64Var(&t.StaleShare, "stale-share", t.StaleShare, "trace: share of uploads that are hours late")
	flags.Float64Var(&t.MinStaleHours, "min-stale-hours", t.MinStaleHours, "trace: least delay of those uploads")
	flags.Float64Var(&t.MaxStaleHours, "max-stale-hours", t.MaxStaleHours, "trace: greatest delay of those uploads")
	flags.Float64Var(&t.DropOutShare, "drop-out-share", t.DropOutShare, "trace: share of check-ins without an upload")
	flags.IntVar(&t.SlowCommunityCount, "slow-communities", t.SlowCommunityCount, "trace: communities that report rarely and always late")
	flags.IntVar(&t.LateCommunityCount, "late-communities", t.LateCommunityCount, "trace: communities that start at 40% of the duration")
	flags.IntVar(&t.SilentCommunityCount, "silent-communities", t.SilentCommunityCount,
		"trace: communities that pause from 35% to 70% of it")
	flags.IntVar(&t.DepartingCommunityCount, "departing-communities", t.DepartingCommunityCount,
		"trace: communities that stop at 25% of it")
	return flags
}

func (f *workloadFlags) loadWorkload(flags *pflag.FlagSet, seed uint64) (*workload.Workload, error) {
	if flags.Changed("workload") {
		return workload.Read(f.textDirectory, seed)
	}
	m := f.mixture
	if flags.Changed("images") {
		m.CommunityCount = workload.RotationCount
	}
	defaults := workload.ResizeMixture(m.CommunityCount)
	for name, count := range map[string]struct {
		value    *int
		fallback int
	}{
		"dialects": {&m.DialectCount, defaults.DialectCount}, "clients": {&m.ClientCount, defaults.ClientCount},
		"slow-communities": {&m.SlowCommunityCount, defaults.SlowCommunityCount}, "checkins": {&m.CheckInCount, defaults.CheckInCount},
		"late-communities": {&m.LateCommunityCount, defaults.LateCommunityCount},
	} {
		if !flags.Changed(name) {
			*count.value = count.fallback
		}
	}
	if flags.Changed("images") {
		return workload.ReadRotatedImages(f.imageDirectory, m.Traffic, seed)
	}
	return workload.Generate(m, seed)
}
