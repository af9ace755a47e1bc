package coordinator

import (
	"net/url"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/locale"
)

// ticketLocaleSeparator precedes the locale in a ticket. The client chose the locale, so it needs no signature.
const ticketLocaleSeparator = "."

// normalizeLocale returns the language tag of the text of api.HeaderLocale, or "" if it has no known language.
func normalizeLocale(header string) string {
	hint, _ := url.PathUnescape(header) // A malformed hint is empty.
	return locale.Parse(hint[:min(len(hint), api.MaxLocaleLength)]).String()
}
