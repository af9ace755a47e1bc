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
