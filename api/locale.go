package api

// HeaderLocale is a check-in's optional hint: a BCP 47 language tag of at most MaxLocaleLength bytes.
// It selects the model of a client without a signature, and never affects the group of one that has a signature.
const (
	HeaderLocale    = "Acfl-Locale"
	MaxLocaleLength = 128
)

// LocaleShare is a locale's share, rounded to 5%, among the active clients of a group that send HeaderLocale.
type LocaleShare struct {
	Locale string  `json:"locale"`
	Share  float64 `json:"share"`
}
