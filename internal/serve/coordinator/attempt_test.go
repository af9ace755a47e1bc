package coordinator

import "testing"

func TestAttemptIDsAreUniqueAndShareFewPrefixes(t *testing.T) {
	var generators [2]attemptGenerator
	ids, prefixes := map[[16]byte]bool{}, map[[15]byte]bool{}
	for index := range 1024 {
		id := generators[index%2].generateAttemptID()
		ids[[16]byte(id)], prefixes[[15]byte(id)] = true, true
	}
	if len(ids) != 1024 || len(prefixes) != 4 {
		t.Errorf("got %d IDs with %d prefixes, expected 1024 with 4", len(ids), len(prefixes))
	}
}
