package grouping

import (
	"fmt"
	"testing"
)

func TestErasuresOfOtherClientsDoNotKeepALocaleUndisclosed(t *testing.T) {
	seed := newRandomSeed(1, 8, 0, 0)
	for index := range 100 {
		seed.state.addLocale("rm-CH", 1, ComputeClientKey(fmt.Sprint("member", index)).getLocaleMask())
		seed.state.eraseLocale(ComputeClientKey(fmt.Sprint("other", index)))
	}
	if len(seed.ListLocales()) != 1 {
		t.Errorf("the counts are %v, expected that 100 clients disclose their locale", seed.state.Locales)
	}
}

func TestLocaleIsDisclosedByExactlyTheMinimumOfClients(t *testing.T) {
	for trial := range 20 {
		seed := newRandomSeed(1, 8, 0, 0)
		getClient := func(index int) ClientKey { return ComputeClientKey(fmt.Sprint(trial, "/", index)) }
		// The first client is erased, and each client reports twice.
		for index := range minLocaleClientCount + 1 {
			for range 2 {
				seed.state.addLocale("fi", 1, getClient(index).getLocaleMask(), getClient(index).GetContributorID())
			}
			if index == 5 {
				seed.state.eraseLocale(getClient(0))
			}
			if isDisclosed := len(seed.ListLocales()) == 1; isDisclosed != (index == minLocaleClientCount) {
				t.Fatalf("the locale of %d clients has isDisclosed %v", index, isDisclosed)
			}
		}
	}
}

func TestUnhintedShareIsDisclosedWithALocale(t *testing.T) {
	seed := newRandomSeed(1, 8, 0, 0)
	seed.state.OtherLocaleMass = 71
	for clientMask, expected := range map[uint64]float64{1: 0, 1<<minLocaleClientCount - 1: 0.7} {
		seed.state.Locales = []*LocaleCount{{Locale: "de", Mass: 29, ClientMask: clientMask}}
		if actual := seed.ComputeUnhintedShare(); actual != expected {
			t.Errorf("the share is %v with the mask %b, expected %v", actual, clientMask, expected)
		}
	}
}
