package grouping

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
)

// A group counts the locale hints of its updates by mass, which decays like its support. One busy client can gather
// any mass, so each count also has a 64-bit mask with one bit for each client. A locale is disclosed, to operators and
// through the default model, only once its mask proves minLocaleClientCount distinct clients.
const (
	minLocaleClientCount = 20
	// maxLocaleCount bounds a group's counts. A further locale replaces the smallest.
	maxLocaleCount = 16
	// localeShareSteps is the inverse of the precision of a disclosed share.
	localeShareSteps = 20
)

func (k ClientKey) getLocaleMask() uint64 { return 1 << (k.GetContributorID() % 64) }

// recordLocales multiplies the seed's counts by decay, and adds the hints of the epoch.
func (p *Plan) recordLocales(seed *seedPlan, decay float64) {
	state := seed.next.state
	state.OtherLocaleMass *= decay
	for _, count := range state.Locales {
		count.Mass *= decay
	}
	for _, index := range seed.served {
		if update := &p.updates[index]; update.Locale != "" {
			state.addLocale(update.Locale, update.GetWeight(), update.Client.getLocaleMask())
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

func (s *SeedState) addLocale(locale string, mass float64, clientMask uint64) {
	if count := s.findLocale(locale); count != nil {
		count.Mass += mass
		count.ClientMask |= clientMask
		return
	}
	slices.SortStableFunc(s.Locales, compareByFallingMass)
	if len(s.Locales) == maxLocaleCount {
		s.OtherLocaleMass += s.Locales[maxLocaleCount-1].Mass
	}
	s.Locales = append(s.Locales[:min(len(s.Locales), maxLocaleCount-1)], &LocaleCount{Locale: locale, Mass: mass, ClientMask: clientMask})
}

func compareByFallingMass(left, right *LocaleCount) int { return cmp.Compare(right.Mass, left.Mass) }

func (c *LocaleCount) isDisclosed() bool {
	return bits.OnesCount64(c.ClientMask) >= minLocaleClientCount
}

// eraseLocale clears the bit of client in each undisclosed count, and removes the counts that then have no client.
func (s *SeedState) eraseLocale(client ClientKey) {
	s.Locales = slices.DeleteFunc(s.Locales, func(count *LocaleCount) bool {
		if !count.isDisclosed() {
			count.ClientMask &^= client.getLocaleMask()
		}
		return count.ClientMask == 0
	})
}

// stripLocaleClients moves the undisclosed counts to OtherLocaleMass, and sets every bit in the masks of the others.
func (s *SeedState) stripLocaleClients() {
	var disclosed []*LocaleCount
	for _, count := range s.Locales {
		if count.isDisclosed() {
			disclosed = append(disclosed, &LocaleCount{Locale: count.Locale, Mass: count.Mass, ClientMask: math.MaxUint64})
		} else {
			s.OtherLocaleMass += count.Mass
		}
	}
	s.Locales = disclosed
}

// RevertLocales returns the pool in which the live group successor.ID has, of each locale count, the share that
// it contributed when it took over folded. The arguments are those of RevertSuccessor.
func (p *Pool) RevertLocales(successor, folded *Seed) *Pool {
	computeShare := func(ownMass, foldedMass float64) float64 { return 1 - foldedMass/max(ownMass+foldedMass, minDivisor) }
	next := p.GetSeed(successor.ID).Clone()
	next.state.OtherLocaleMass *= computeShare(successor.state.OtherLocaleMass, folded.state.OtherLocaleMass)
	for _, count := range next.state.Locales {
		count.Mass *= computeShare(successor.state.findLocale(count.Locale).GetMass(), folded.state.findLocale(count.Locale).GetMass())
	}
	next.state.Locales = slices.DeleteFunc(next.state.Locales, func(count *LocaleCount) bool { return count.Mass == 0 })
	return p.replaceSeeds(0, next)
}

// ListLocales returns the group's disclosed locales, largest first.
func (s *Seed) ListLocales() (shares []api.LocaleShare) {
	for _, count := range slices.SortedStableFunc(slices.Values(s.state.Locales), compareByFallingMass) {
		share := s.state.computeLocaleShare(func(locale string) bool { return locale == count.Locale }, 0)
		if share = math.Round(share*localeShareSteps) / localeShareSteps; share > 0 {
			shares = append(shares, api.LocaleShare{Locale: count.Locale, Share: share})
		}
	}
	return shares
}

// computeLocaleShare returns the share of the disclosed locales that satisfy isMatch in the sum of otherMass and the mass of all locales.
func (s *SeedState) computeLocaleShare(isMatch func(locale string) bool, otherMass float64) float64 {
	matchingMass, totalMass := 0.0, otherMass
	for _, count := range s.Locales {
		if totalMass += count.Mass; count.isDisclosed() && isMatch(count.Locale) {
			matchingMass += count.Mass
		}
	}
	return matchingMass / max(totalMass, minDivisor)
}

// FindLocaleGroup returns the group with the most active clients of locale. If no group discloses it,
// subtags are removed from its end, so de-LI matches any de. The last resort is GetDefaultGroup.
func (p *Pool) FindLocaleGroup(locale string) uint64 {
	for ; locale != ""; locale = locale[:max(strings.LastIndexByte(locale, '-'), 0)] {
		bestGroup, bestSupport, prefix := uint64(0), 0.0, locale+"-"
		isMatch := func(candidate string) bool { return candidate == locale || strings.HasPrefix(candidate, prefix) }
		for _, seed := range p.ListGroups() {
			if support := seed.state.Support * seed.state.computeLocaleShare(isMatch, seed.state.OtherLocaleMass); support > bestSupport {
				bestGroup, bestSupport = seed.ID, support
			}
		}
		if bestGroup != 0 {
			return bestGroup
		}
	}
	return p.GetDefaultGroup()
}
