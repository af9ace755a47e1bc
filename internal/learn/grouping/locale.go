package grouping

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/locale"
)

// A group counts the locale hints of its updates by mass, which decays like its support. One busy client can gather
// any mass, so each count also has a 64-bit mask with one bit for each client. A locale is disclosed, to operators and
// through the default model, only once it has minLocaleClientCount distinct clients. Bits collide, so an undisclosed
// count also lists its clients, and sets every bit once the list is long enough. A count of release 0.4.0 has no list.
const (
	minLocaleClientCount = 20
	// maxLocaleCount bounds a group's counts, of which the largest keptLocaleCount are never replaced. A further locale replaces
	// the smallest of the others and inherits its rank, as in the Space-Saving algorithm. So one with over 1/48 of the hinted mass stays.
	maxLocaleCount, keptLocaleCount = 64, 16
	// localeShareSteps is the inverse of the precision of a disclosed share.
	localeShareSteps = 20
)

func (k ClientKey) getLocaleMask() uint64 { return 1 << (k.GetContributorID() % 64) }

// recordLocales multiplies the seed's counts by decay, and adds the hints of the epoch.
func (p *Plan) recordLocales(seed *seedPlan, decay float64) {
	state := seed.next.state
	state.OtherLocaleMass *= decay
	for _, count := range state.Locales {
		count.scaleMass(decay)
	}
	for _, index := range seed.served {
		if update := &p.updates[index]; update.Locale != "" {
			state.addLocale(update.Locale, update.GetWeight(), update.Client.getLocaleMask(), update.Client.GetContributorID())
		} else {
			state.OtherLocaleMass += update.GetWeight()
		}
	}
}

// findLocale returns the count of locale, or nil.
func (s *SeedState) findLocale(locale string) *LocaleCount {
	if index := slices.IndexFunc(s.Locales, func(count *LocaleCount) bool { return count.Locale == locale }); index >= 0 {
		return s.Locales[index]
	}
	return nil
}

// addLocale returns the count of locale.
func (s *SeedState) addLocale(locale string, mass float64, clientMask uint64, clientIDs ...uint64) *LocaleCount {
	count := s.findLocale(locale)
	if count == nil {
		count = &LocaleCount{Locale: locale}
		if len(s.Locales) < maxLocaleCount {
			s.Locales = append(s.Locales, count)
		} else {
			slices.SortStableFunc(s.Locales, compareByFallingMass)
			smallest := slices.MinFunc(s.Locales[keptLocaleCount:], func(a, b *LocaleCount) int { return cmp.Compare(a.getMaxMass(), b.getMaxMass()) })
			s.Locales[slices.Index(s.Locales, smallest)], count.ReplacedMass = count, smallest.getMaxMass()
		}
	}
	count.Mass += mass
	count.ClientMask |= clientMask
	count.ClientIds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(count.ClientIds, clientIDs))))
	if count.isDisclosed() || len(count.ClientIds) >= minLocaleClientCount {
		count.ClientMask, count.ClientIds = math.MaxUint64, nil
	}
	return count
}

// getMaxMass returns the most mass that the locale can have had.
func (c *LocaleCount) getMaxMass() float64 { return c.Mass + c.ReplacedMass }

func (c *LocaleCount) scaleMass(factor float64) {
	c.Mass, c.ReplacedMass = factor*c.Mass, factor*c.ReplacedMass
}

func (s *SeedState) sumHintedMass() (mass float64) {
	for _, count := range s.Locales {
		mass += count.getMaxMass()
	}
	return mass
}

func compareByFallingMass(left, right *LocaleCount) int { return cmp.Compare(right.Mass, left.Mass) }

func (c *LocaleCount) isDisclosed() bool {
	return bits.OnesCount64(c.ClientMask) >= minLocaleClientCount
}

// eraseLocale removes client from each undisclosed count, and removes the counts that then have no client.
func (s *SeedState) eraseLocale(client ClientKey) {
	s.Locales = slices.DeleteFunc(s.Locales, func(count *LocaleCount) bool {
		if !count.isDisclosed() {
			count.ClientIds = slices.DeleteFunc(count.ClientIds, func(id uint64) bool { return id == client.GetContributorID() })
			count.ClientMask &^= client.getLocaleMask()
		}
		return count.ClientMask == 0 && len(count.ClientIds) == 0
	})
}

// stripLocaleClients moves the undisclosed counts to OtherLocaleMass, and sets every bit in the masks of the others.
func (s *SeedState) stripLocaleClients() {
	var disclosed []*LocaleCount
	for _, count := range s.Locales {
		if count.isDisclosed() {
			disclosed = append(disclosed, &LocaleCount{
				Locale: count.Locale, Mass: count.Mass, ReplacedMass: count.ReplacedMass, ClientMask: math.MaxUint64,
			})
		} else {
			s.OtherLocaleMass += count.getMaxMass()
		}
	}
	s.Locales = disclosed
}

// revertLocales returns the pool in which the live group successor.ID has, of each locale count, the share that
// it contributed when it took over folded. The arguments are those of RevertSuccessor.
func (p *Pool) revertLocales(successor, folded *Seed) *Pool {
	computeShare := func(ownMass, foldedMass float64) float64 { return 1 - foldedMass/max(ownMass+foldedMass, minDivisor) }
	next := p.GetSeed(successor.ID).Clone()
	next.state.OtherLocaleMass *= computeShare(successor.state.OtherLocaleMass, folded.state.OtherLocaleMass)
	for _, count := range next.state.Locales {
		count.scaleMass(computeShare(successor.state.findLocale(count.Locale).GetMass(), folded.state.findLocale(count.Locale).GetMass()))
	}
	next.state.Locales = slices.DeleteFunc(next.state.Locales, func(count *LocaleCount) bool { return count.Mass == 0 })
	return p.replaceSeeds(0, next)
}

// ListLocales returns the group's disclosed locales, largest first.
func (s *Seed) ListLocales() (shares []api.LocaleShare) {
	for _, count := range slices.SortedStableFunc(slices.Values(s.state.Locales), compareByFallingMass) {
		share := s.state.computeLocaleShare(count, 0)
		if share = math.Round(share*localeShareSteps) / localeShareSteps; share > 0 {
			shares = append(shares, api.LocaleShare{Locale: count.Locale, Share: share})
		}
	}
	return shares
}

// ComputeUnhintedShare returns the api.Group.UnhintedShare.
func (s *Seed) ComputeUnhintedShare() float64 {
	if len(s.ListLocales()) == 0 {
		return 0
	}
	totalMass := s.state.OtherLocaleMass + s.state.sumHintedMass()
	return math.Round(s.state.OtherLocaleMass/max(totalMass, minDivisor)*localeShareSteps) / localeShareSteps
}

// computeLocaleShare returns the share of count in the sum of otherMass and the mass of all locales, or 0 if it is undisclosed.
func (s *SeedState) computeLocaleShare(count *LocaleCount, otherMass float64) float64 {
	if !count.isDisclosed() {
		return 0
	}
	return count.Mass / max(otherMass+s.sumHintedMass(), minDivisor)
}

// FindLocaleGroup returns the best group for the normalized hint tag, or else GetDefaultGroup.
func (p *Pool) FindLocaleGroup(tag string) uint64 {
	var counts []locale.Count
	language, _, _ := strings.Cut(tag, "-")
	for _, seed := range p.ListGroups() {
		for _, count := range seed.state.Locales {
			if countLanguage, _, _ := strings.Cut(count.Locale, "-"); countLanguage != language {
				continue
			}
			if support := seed.GetSize() * seed.state.computeLocaleShare(count, seed.state.OtherLocaleMass); support > 0 {
				counts = append(counts, locale.Count{Group: seed.ID, Locale: locale.Parse(count.Locale), Support: support})
			}
		}
	}
	if len(counts) == 0 {
		return p.GetDefaultGroup()
	}
	return locale.Parse(tag).RankGroups(counts)[0]
}
