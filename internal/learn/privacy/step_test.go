package privacy

import ()
