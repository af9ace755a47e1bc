package coordinator

import (
	"errors"

	"golang.org/x/text/language"

	"github.com/acfl/acfl/api"
)

// ticketLocaleSeparator precedes the locale in a ticket. The client chose the locale, so it needs no signature.
const ticketLocaleSeparator = "."

// normalizeLocale returns the language, script and region of a locale hint, or "" if it has no known language.
// It drops variants and extensions, such as a calendar, which would divide the counts and can identify a client.
func normalizeLocale(hint string) (string, error) {
	if hint == "" {
		return "", nil
	}
	tag, err := language.Parse(hint[:min(len(hint), api.MaxLocaleLength)])
	// A well-formed subtag can be newer than the library's tables. Parse omits it.
	if _, isWellFormed := errors.AsType[language.ValueError](err); err != nil && !isWellFormed || len(hint) > api.MaxLocaleLength {
		return "", api.NewProblem(api.CodeInvalidRequest,
			"%s must be a language tag such as de-CH of at most %d bytes, got %.40q", api.HeaderLocale, api.MaxLocaleLength, hint)
	}
	base, script, region := tag.Raw()
	if base == (language.Base{}) {
		return "", nil
	}
	tag, err = language.Compose(base, script, region)
	return tag.String(), err
}
